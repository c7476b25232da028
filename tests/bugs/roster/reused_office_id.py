"""Mail for an office that a reissue dropped is delivered to the next office that is enrolled. Control: Yambio is
enrolled before the export, so the reissue keeps it.
"""

import time

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("HQ", "Goma")
    new = net.key("key", "new", "--dir", "new-delegate")
    if CONTROL:
        net.enrol("Yambio", "--office", "HQ", show=True)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("network", "rotate-delegate", "change.roster", "--key", new)
    if not CONTROL:  # while the draft is with the offline root
        net.enrol("Yambio", "--office", "HQ", show=True)
    until(lambda: net.office_in("Goma", "Yambio"), 20, "Goma did not hear of Yambio", step=0.2)
    secret = b"for Yambio's eyes only"
    id = net.send("Goma", "Yambio", secret)  # Yambio is switched off, so this waits
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True)
    net.cli("roster", "update", "--dir", "new-delegate", "change.roster")
    net.cli("delegate", "reissue", "--dir", "new-delegate", "--out", "reissued.roster", show=True)
    if net.cli("roster", "update", "--dir", "HQ", "reissued.roster", must=False, show=True).returncode:
        net.cli("delegate", "reissue", "--dir", "new-delegate", "--office", "HQ", show=True)
    time.sleep(8)
    print("after the reissue:", net.message("Goma", id))
    net.enrol("Zinder", "--office", "HQ", delegate="new-delegate", show=True)
    net.start("Zinder")
    net.ready("Zinder")
    got = within(lambda: net.recv("Zinder"), 25, step=0.2)
    print("at the end:", net.message("Goma", id))
    if got == secret:
        return f"Zinder read {got!r}, which Goma had sent to Yambio"


run(test)
