"""The delegate's key is lost, and the root appoints another on its own file, which lists no office. The new key enrols
an office with relays that have replaced the network's. They must have no quorum, unless a person states first voters.

--control: the root signs on the old delegate's last export.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found(each=3)
    net.enrol("HQ")
    net.run("HQ")
    if CONTROL:
        net.cli("roster", "export", "--dir", "delegate", "net.roster")
    net.draft_rotation("net.roster")
    for operator, relays in net.relays.items():
        for slot in range(3):
            relays[slot] += "n"
            place = "--relay-dir", relays[slot], "--address", net.address()
            net.cli("operator", "replace", "--dir", operator, slot, *place)
        net.cli("roster", "update", "--dir", "new-delegate", operator)
    net.enrol("Goma", delegate="new-delegate", show=True)
    for folder in (*net.all_relays(), "Goma"):
        net.cli("roster", "update", "--dir", folder, "new-delegate")
        net.start(folder)
    until(lambda: net.status("Goma").get("links_up") == 9, 60, "Goma does not reach the relays", 0.2)
    if within(lambda: all(net.status(it).get("rules_confirmed") for it in ("Goma", "HQ")), 10, 0.5):
        return "the new key has founded a second quorum"


run(test)
