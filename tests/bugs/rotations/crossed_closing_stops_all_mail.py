"""Half of the operators have the old key's revocation of Bunia, and the others HQ's closing. Mail must move with
nobody's help, also after all restart, and the new key must be able to bring Bunia back.

--control: the old key signs nothing.
"""

import shutil

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, within


def test():
    net = Deployment()
    net.found(("north", "south", "east", "west"), each=3)
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Goma")
    half = net.all_relays()[:6]
    early = [shutil.copy(f"{relay}/roster", f"{relay}.early") for relay in half]
    net.cli("roster", "export", "--dir", "HQ", "rotation.roster")
    need("Published through" in net.rotate("rotation.roster").out, "the rotation is not published")
    if not CONTROL:
        net.revoke_unpublished("--dir", "delegate", "Bunia")

    for when in ("at first", "after a restart"):
        nodes = list(net.processes)
        for folder in nodes:
            net.stop(folder)
        while half:
            shutil.copy(early.pop(), f"{half[-1]}/roster")
            net.cli("roster", "update", "--dir", half.pop(), "delegate")
        for folder in nodes:
            net.start(folder)
        need(within(lambda: net.status("Goma").get("links_up"), 60, 0.2), "Goma reaches no relay")
        net.send("Goma", "HQ", when.encode())
        if not within(lambda when=when: net.recv("HQ") == when.encode(), 120, 0.5):
            return f"{when}, all mail waits"
    need(net.office_in("HQ", "Bunia")["revoked"] != CONTROL, "the revocation has not won")
    net.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "HQ", "--bring-back", "Bunia", timeout=200)
    if not within(lambda: not net.office_in("Goma", "Bunia")["revoked"], 60, 0.5):
        return "Bunia does not come back"


run(test)
