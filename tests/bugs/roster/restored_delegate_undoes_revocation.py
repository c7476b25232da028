"""The delegate's folder is put back from a backup that is older than a revocation, and changes that office twice
without catching up. Control: it catches up first, as the guide says.
"""

import os
import shutil

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("HQ")
    shutil.copytree("delegate", "backup")
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ")
    need(net.office_in("HQ", "Goma")["revoked"], "not revoked")
    shutil.rmtree("delegate")
    os.rename("backup", "delegate")
    if CONTROL:
        net.cli("roster", "update", "--dir", "delegate", "HQ")
    net.cli("delegate", "rename", "--dir", "delegate", "Goma", "Goma East")
    net.cli("delegate", "rename", "--dir", "delegate", "Goma East", "Goma")
    net.cli("roster", "update", "--dir", "HQ", "delegate", must=CONTROL, show=True)
    if not net.office_in("HQ", "Goma")["revoked"]:
        return "Goma's revoked key is in force again"


run(test)
