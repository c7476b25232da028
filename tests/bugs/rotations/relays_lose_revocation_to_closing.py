"""Every relay loses its roster and is given the thief's, so a quorum shows the closing and nobody attests. HQ must keep
the revocation, and a take-over through it must put that back at the relays. See rig/early_closing.py.
"""

import os

from rig.early_closing import leaks
from rig.verdict import run, until, within


def carry(net):
    for folder in ("HQ", *net.all_relays()):
        net.stop(folder)
    for folder in net.all_relays():
        os.remove(f"{folder}/roster")
        net.cli("roster", "update", "--dir", folder, "closed.roster")
        net.start(folder)
    net.cli("roster", "update", "--dir", "new-delegate", "closed.roster")
    net.start("HQ")
    until(lambda: net.json("roster", "show", "HQ")["charter"] == 2, 60, "HQ does not hear of the rotation", 0.2)
    if within(lambda: not net.office_in("HQ", "Bunia")["revoked"], 30, 0.2):
        return
    net.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "HQ", show=True, timeout=200)
    for folder in net.all_relays():
        until(lambda it=folder: net.office_in(it, "Bunia")["revoked"], 60, "a relay lacks the revocation", 0.2)


run(lambda: leaks(carry))
