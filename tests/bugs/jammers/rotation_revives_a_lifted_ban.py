"""`--remove` ends a ban, and "Bans outlast a rotation of the delegate's key" (docs/jammers.md).

While a routine rotation's draft is with the root, the delegate lifts one ban to make room for another. Both changes are
published. The rotation and `take-over` follow as the guide prints them.

--control: the draft is exported after those changes.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run


def test():
    net = Deployment()
    net.found(("north", "south", "east", "west", "coast", "hills"), each=3)
    net.enrol("HQ")
    net.run("HQ")
    net.name_anchor("HQ", "--office", "HQ")
    net.on_duty("HQ")
    net.cli("delegate", "observer", "--dir", "delegate", "HQ", "--office", "HQ")

    def ban(*terms):
        done = net.cli("delegate", "ban", "--dir", "delegate", *terms, "--office", "HQ", show=True)
        need("Published" in done.out, "it is not published")

    def banned():
        return [it["name"] for it in net.json("fleet", "--relays", "--dir", "HQ")["relays"] if it["banned"]]

    ban("north-0")
    CONTROL or net.cli("roster", "export", "--dir", "HQ", "change.roster")
    ban("north-0", "--remove")
    ban("north-1")
    CONTROL and net.cli("roster", "export", "--dir", "HQ", "change.roster")
    need(banned() == ["north-1"], "the bans are wrong before the rotation")
    net.rotate("change.roster")
    take_over = "delegate", "take-over", "--dir", "new-delegate", "--office", "HQ"
    for grant in net.json(*take_over)["waiting"]:
        net.cli(*take_over, "--adopt", grant["name"], "--drop-rest", show=True)
    need(net.json(*take_over)["closed"], "the handover is not closed")
    if banned() != ["north-1"]:
        return f"after the rotation and `take-over`, offices shun {banned()}, and not the jammer north-1"


run(test)
