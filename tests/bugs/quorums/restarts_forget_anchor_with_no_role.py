# Takes minutes.
"""After a rotation has erased the anchor's role, every node on the quorum's side restarts. See rig/lost_role.py."""

from rig.lost_role import leaks, rotate
from rig.verdict import run, until


def rotate_and_restart(net):
    delegate = rotate(net)
    for folder in (*net.all_relays()[9:], "Wau"):
        until(lambda it=folder: net.json("roster", "show", it)["charter"] == 2, 60, f"{folder} lacks the charter", 0.2)
        net.stop(folder)
        net.start(folder)
    net.ready("Wau")
    until(lambda: net.status("Wau")["margin"]["operators_without_anchor"] is not None, 60, "no quorum in reach", 0.2)
    return delegate


run(lambda: leaks(rotate_and_restart))
