"""A retired key can only take away until its handover is closed (docs/internals/roster.md).

A ban is published while the draft is with the root. After the rotation, the retired key signs a list without it, and
that reaches an office before `take-over`.

--control: the retired key signs nothing.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run


def test():
    net = Deployment()
    net.found(("north", "south", "east", "west", "coast", "hills"), each=3)
    net.enrol("HQ")
    net.run("HQ")
    net.cli("delegate", "observer", "--dir", "delegate", "HQ", "--office", "HQ")

    def banned():
        return [it["name"] for it in net.json("fleet", "--relays", "--dir", "HQ")["relays"] if it["banned"]]

    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("delegate", "ban", "--dir", "delegate", "north-0", "--office", "HQ", show=True)
    net.rotate("change.roster")
    need(banned(), "the ban has ended with the rotation")
    if not CONTROL:
        net.cli("delegate", "ban", "--dir", "delegate", "north-0", "--remove", "--out", "late.roster")
        net.cli("roster", "update", "--dir", "HQ", "late.roster", must=False, show=True)
    net.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "HQ", show=True)
    if not banned():
        return "the retired key has lifted a published ban, and `take-over` says nothing of it"


run(test)
