# Expected to fail: one enrolment stopped the mail
"""A network of 0.4.0 whose delegate's key was rotated and reissued under 0.4.0. The relays, HQ and the delegate are
upgraded, and a new office is enrolled. Its id is 250000, which 0.4.0 refuses, so mail stops at every office that is
not yet upgraded. Control: the key was never rotated.
"""

import time

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, need, run, say


def test():
    net, delegate = Mixed(release("0.4")), "delegate" if CONTROL else "new-delegate"
    net.found()
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Bunia", "Goma")
    if not CONTROL:
        net.cli("roster", "export", "--dir", "HQ", "change.roster")
        net.rotate("change.roster")
        net.cli("delegate", "reissue", "--dir", delegate, "--office", "HQ", show=True)
    net.upgrade(*net.all_relays(), "HQ", "Juba", delegate)
    need(net.arrives("Bunia", "Goma", 60), "no mail after the upgrade of the relays")
    net.enrol("Juba", "--office", "HQ", delegate=delegate, show=True)
    time.sleep(70)
    if not net.arrives("Bunia", "Goma", 40):
        net.cli("doctor", "--dir", "Bunia", must=False, show=True)
        say(*open("Bunia.log").readlines()[-3:])
        return "one enrolment stopped the mail between two offices of 0.4.0"


run(test)
