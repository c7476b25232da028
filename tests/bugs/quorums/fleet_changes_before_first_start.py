"""Between the first enrolment and the first start one relay is replaced, and another never starts. So the relays do not
see the very fleet that the delegate attested, and are not unanimous. The network must begin all the same.
"""

from rig.deployment import Deployment
from rig.verdict import run, within


def test():
    net = Deployment()
    net.found(("north", "south", "east", "west"), each=4)
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.relays["north"][0] = "north-new"
    net.cli("operator", "replace", "--dir", "north", 0, "--relay-dir", "north-new", "--address", net.address())
    for folder in ("delegate", "HQ", "Goma"):
        net.cli("roster", "update", "--dir", folder, "north")
    net.relays["south"].pop()
    for folder in (*net.all_relays(), "HQ", "Goma"):
        net.start(folder)
    if not within(
        lambda: net.status("HQ").get("roster_published") and net.status("Goma").get("rules_confirmed"), 90, 0.2
    ):
        return "the relays settled no voters"
    net.send("Goma", "HQ", b"first")
    if not within(lambda: net.recv("HQ"), 60, 0.5):
        return "no mail moves"


run(test)
