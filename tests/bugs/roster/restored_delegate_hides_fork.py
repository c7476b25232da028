"""The delegate's folder is put back from a backup. It enrols an office under an id that another has by now, and renames
it, so that no two updates have one version. Control: it is not put back.
"""

import os
import shutil

from rig.deployment import Deployment
from rig.verdict import CONTROL, run


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.run("HQ")
    shutil.copytree("delegate", "backup")
    net.enrol("Yambio", "--office", "HQ")
    if not CONTROL:
        shutil.rmtree("delegate")
        os.rename("backup", "delegate")
    net.enrol("Zindre")
    net.cli("delegate", "rename", "--dir", "delegate", "Zindre", "Zinder")
    for command in (
        ("roster", "update", "--dir", "HQ", "delegate"),
        ("delegate", "rename", "--dir", "delegate", "Zinder", "Zinder 2", "--office", "HQ"),
    ):
        net.cli(*command, must=CONTROL, show=True)
        if "Yambio" not in net.cli("roster", "show", "HQ", "--all").out:
            return f"`{' '.join(command[:2])}` gave Yambio's id, and so its mail, to Zinder"


run(test)
