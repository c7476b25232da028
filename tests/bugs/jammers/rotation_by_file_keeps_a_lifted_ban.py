"""While a rotation's draft is with the root, a relay is banned and an office goes off. That ban is lifted and another
is published. The office is handed the root's file, and comes back before `take-over`.

--control: it is handed a roster with the later bans first.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found(("north", "south", "east", "west", "coast", "hills"), each=3)
    for office in ("HQ", "Goma"):
        net.enrol(office)
        net.cli("delegate", "observer", "--dir", "delegate", office)
    net.run("HQ", "Goma")

    def banned(office):
        return [it["name"] for it in net.json("fleet", "--relays", "--dir", office)["relays"] if it["banned"]]

    def ban(*what):
        net.cli("delegate", "ban", "--dir", "delegate", *what, "--office", "HQ")

    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    ban("north-0")
    until(lambda: banned("Goma"), 60, "Goma does not hear of the first ban", 0.2)
    net.stop("Goma")
    ban("north-0", "--remove")
    ban("south-0")
    if CONTROL:
        net.cli("roster", "update", "--dir", "Goma", "HQ")
    net.rotate("change.roster")
    net.cli("roster", "update", "--dir", "Goma", "change.roster")
    net.start("Goma")
    net.ready("Goma")
    if not within(lambda: banned("Goma") == banned("HQ") == ["south-0"], 40, 0.5):
        return f"Goma bans {banned('Goma')}, and HQ {banned('HQ')}"


run(test)
