# Takes minutes.
"""One side of a cut adds relays while all run 0.5, and so has a second quorum. All are upgraded during the cut, and the
delegate states the first voters at HQ. Goma's side then asks for that step too, and the delegate repeats it there. That
side must have no quorum. See rig/added_side.py.
"""

import shutil

from rig.added_side import leaks
from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, need, run, until


def test():
    net = Mixed(release("0.5"), states_voters=False)

    def upgrade():
        if not CONTROL:
            net.ready("Goma")
            need(net.arrives("Goma", "Bunia", 90) and net.recv("Bunia"), "the side has no quorum under 0.5")
        net.relays["with HQ"] = [folder for folder in net.prefix if folder != "HQ"]
        net.upgrade(*net.processes, "delegate")
        for office in ("HQ", "Goma"):
            until(lambda office=office: net.status(office).get("name"), 60, f"{office} did not start", 0.2)
        net.cli("delegate", "first-voters", "--dir", "delegate", "--office", "HQ", show=True)
        # With a copy, since HQ's side would lose its quorum if it heard of the added relays.
        net.upgrade(shutil.copytree("delegate", "copy"))
        net.cli("delegate", "first-voters", "--dir", "copy", "--office", "Goma", show=True)

    return leaks(net, once_added=upgrade)


run(test)
