"""docs/jammers.md: "Bans outlast a rotation of the delegate's key".

While a rotation's draft is with the root, the delegate lifts one ban to make room for another. The new key bans a third
relay, and then takes over, adopting all that is listed.

--control: it takes over first.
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

    def ban(*terms, by="delegate"):
        done = net.cli("delegate", "ban", "--dir", by, *terms, "--office", "HQ", show=True)
        need("Published" in done.out, "it is not published")

    ban("north-0")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    ban("north-0", "--remove")
    ban("north-1")
    net.rotate("change.roster")
    # It may be refused until the take-over.
    CONTROL or net.cli("delegate", "ban", "--dir", "new-delegate", "south-0", "--office", "HQ", must=False, show=True)
    take_over = "delegate", "take-over", "--dir", "new-delegate", "--office", "HQ"
    listing = net.cli(*take_over, show=True).out
    need(net.json(*take_over, "--adopt-all")["closed"], "the handover is not closed")
    ban("south-0", by="new-delegate")
    banned = [it["name"] for it in net.json("fleet", "--relays", "--dir", "HQ")["relays"] if it["banned"]]
    if banned != ["north-1", "south-0"]:
        return f"offices shun {banned}, and not the jammer north-1"
    if "past the limit: north-1" not in listing:
        return "`take-over` did not name the ban that offices ignored meanwhile"


run(test)
