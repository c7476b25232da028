"""`delegate revoke --office` says "revoked" and "Published", and no node has the revocation. The delegate's folder is
put back from a backup, and first signs without --office. Control: it is not put back.
"""

import os
import shutil
import time

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, within


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("HQ", "Goma")
    shutil.copytree("delegate", "backup")
    net.enrol("Yambio", "--office", "HQ", show=True)
    if not CONTROL:
        shutil.rmtree("delegate")
        os.rename("backup", "delegate")
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", show=True, must=False)  # says "Not published yet"
    r = net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ", show=True, must=False)
    if r.returncode or "Published through" not in r.out:
        return None
    time.sleep(8)
    net.send("HQ", "Goma", b"after the revocation")
    got = within(lambda: net.recv("Goma"), 12, step=0.2)
    print("HQ's roster has Goma revoked:", net.office_in("HQ", "Goma")["revoked"])
    if got:
        return f"revoke said 'Published through the office' and exited 0, yet Goma then read {got!r}"


run(test)
