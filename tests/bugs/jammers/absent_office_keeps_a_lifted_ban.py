"""While a rotation's draft is with the root, a relay is banned and an office goes off. That ban is lifted and another
is published. The office comes back before `take-over`, and must go by the same bans as the others.

--control: it comes back before the rotation.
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
    # A relay that hears of the rotation only later would pass that on by itself.
    delegate = net.json("roster", "show", "HQ")["delegate"]
    for relay in net.all_relays():
        until(lambda it=relay: net.json("roster", "show", it).get("delegate") == delegate, 120, f"{relay} lags", 0.2)
    net.start("Goma")
    net.ready("Goma")
    if not within(lambda: banned("Goma") == banned("HQ") == ["south-0"], 40, 0.5):
        return f"Goma bans {banned('Goma')}, and HQ {banned('HQ')}"


run(test)
