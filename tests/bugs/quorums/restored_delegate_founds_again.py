"""The delegate's folder is put back to before its first enrolment, and enrols an office with relays that have replaced
the network's. They must have no quorum. If the network has truly never run, the command that it prints must begin it.

--control: the folder is the original, and the command is run at once.
"""

import shutil
import subprocess

from rig.deployment import Deployment
from rig.first_voters import printed_step
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found(each=3)
    if not CONTROL:
        subprocess.run(["cp", "-a", "delegate", "backup"], check=True)
        net.enrol("HQ")
        shutil.rmtree("delegate")
        subprocess.run(["cp", "-a", "backup", "delegate"], check=True)
    for operator, relays in net.relays.items():
        for slot in range(3):
            relays[slot] += "n"
            place = "--relay-dir", relays[slot], "--address", net.address()
            net.cli("operator", "replace", "--dir", operator, slot, *place)
        net.cli("roster", "update", "--dir", "delegate", operator)
    said = net.cli("delegate", "enrol", "--dir", "delegate", "Goma", "--key", net.init_office("Goma"), show=True).err
    for folder in (*net.all_relays(), "Goma"):
        net.cli("roster", "update", "--dir", folder, "delegate")
        net.start(folder)
    until(lambda: net.status("Goma").get("links_up") == 9, 60, "Goma does not reach the relays", 0.2)
    if not CONTROL:
        if within(lambda: net.status("Goma").get("rules_confirmed"), 10, 0.5):
            return "a restored delegate has founded a second quorum"
        net.cli(*printed_step(said))
        net.cli("roster", "update", "--dir", "Goma", "delegate", timeout=200)
    if not within(lambda: net.status("Goma").get("rules_confirmed"), 60, 0.5):
        return "the network does not begin"


run(test)
