"""The delegate's folder is restored from before Goma got its successor. That is seized, and the delegate revokes Goma
without --office, and carries the file to HQ. Either the successor must be void, or `roster update` must fail. Control:
the folder is updated first.
"""

import shutil

from rig.deployment import Deployment
from rig.verdict import CONTROL, run


def test():
    net = Deployment()
    net.found()
    for name in ("HQ", "Goma"):
        net.enrol(name)
    net.run("HQ")
    shutil.copytree("delegate", "restored")
    net.cli("delegate", "succeed", "--dir", "delegate", "Goma", "--key", net.init_office("Seized"), "--office", "HQ")
    if CONTROL:
        net.cli("roster", "update", "--dir", "restored", "delegate")
    net.cli("delegate", "rename", "--dir", "restored", "HQ", "Headquarters")
    net.revoke_unpublished("--dir", "restored", "Goma", "--out", "revoked.roster")
    done = net.cli("roster", "update", "--dir", "HQ", "revoked.roster", must=False, show=True)
    if done.returncode == 0 and not net.office_in("HQ", "Goma")["revoked"]:
        return f"Goma is in force, after: {done.out}"


run(test)
