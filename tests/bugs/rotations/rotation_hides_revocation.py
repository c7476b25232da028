"""An office that was off during a revocation, and is handed the charter that rotates the delegate's key, never learns
of the revocation, though every relay has it. `reissue --office` through it then brings the seized key back
everywhere. Control: the office is started before it is handed the charter.
"""

import time

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Bunia", "Goma")
    new = net.key("key", "new", "--dir", "new-delegate")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("network", "rotate-delegate", "change.roster", "--key", new)
    net.stop("HQ")
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "Bunia", show=True)
    time.sleep(6)
    secret = b"not for the thief"
    net.send("Bunia", "Goma", secret)  # waits for a successor
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    if CONTROL:
        net.start("HQ")
        net.ready("HQ")
    net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True)
    if not CONTROL:
        net.start("HQ")
        net.ready("HQ")
    time.sleep(10)
    print(
        "HQ: rules_confirmed",
        net.status("HQ").get("rules_confirmed"),
        "; Goma revoked at HQ:",
        net.office_in("HQ", "Goma")["revoked"],
        "; at Bunia:",
        net.office_in("Bunia", "Goma")["revoked"],
    )
    net.cli("roster", "update", "--dir", "new-delegate", "change.roster")
    net.cli("delegate", "reissue", "--dir", "new-delegate", "--office", "HQ", show=True, must=False)
    time.sleep(5)
    net.stop("Goma")
    net.start("Goma")
    got = within(lambda: net.recv("Goma"), 25, step=0.2)
    print("Goma revoked at Bunia:", net.office_in("Bunia", "Goma")["revoked"])
    if got == secret:
        return f"a published revocation was undone, and the revoked key read {got!r}"


run(test)
