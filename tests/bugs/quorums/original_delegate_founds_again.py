"""The delegate's folder is copied to the machine that uses it, and the original is kept as the backup. The copy founds
the network. Later the original enrols an office with relays that have replaced the network's. They must have no quorum.

--control: the original founds the network, and the copy is the backup.
"""

import shutil

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found(each=3)
    if CONTROL:
        shutil.copytree("delegate", "backup")
    else:
        shutil.copytree(shutil.move("delegate", "backup"), "delegate")
    net.enrol("HQ")
    net.run("HQ")
    for operator, relays in net.relays.items():
        for slot in range(3):
            relays[slot] += "n"
            place = "--relay-dir", relays[slot], "--address", net.address()
            net.cli("operator", "replace", "--dir", operator, slot, *place)
        net.cli("roster", "update", "--dir", "backup", operator)
    net.enrol("Goma", delegate="backup", show=True)
    for folder in (*net.all_relays(), "Goma"):
        net.cli("roster", "update", "--dir", folder, "backup")
        net.start(folder)
    until(lambda: net.status("Goma").get("links_up") == 9, 60, "Goma does not reach the relays", 0.2)
    if within(lambda: all(net.status(it).get("rules_confirmed") for it in ("Goma", "HQ")), 10, 0.5):
        return "the original folder has founded a second quorum"


run(test)
