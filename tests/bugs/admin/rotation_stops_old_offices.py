"""A network of 0.4.0 has a new delegate's key that has yet to reissue, and mail flows. The relays are upgraded one by
one, and mail stops at every office of 0.4.0. Control: the key has reissued first.
"""

import time

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, need, run


def test():
    net = Mixed(release("0.4"))
    net.found()
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Bunia", "Goma")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster")
    if CONTROL:
        net.cli("delegate", "reissue", "--dir", "new-delegate", "--office", "HQ", show=True)
    time.sleep(5)
    need(net.arrives("Bunia", "Goma", 30), "no mail after the rotation")
    net.upgrade(*net.all_relays())
    time.sleep(70)
    if not net.arrives("Bunia", "Goma", 40):
        net.cli("doctor", "--dir", "Bunia", must=False, show=True)
        return "upgrading the relays stopped the mail between two offices of 0.4.0"


run(test)
