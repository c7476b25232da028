"""A revocation is carried to an office after its key was retired, in a file that has other news too. The command must
not say "Published" while that office's key stays in force. Control: it comes before the rotation.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.revoke_unpublished("--dir", "delegate", "Goma", "--out", "late.roster")
    if CONTROL:
        net.cli("roster", "update", "--dir", "HQ", "late.roster")
    net.rotate("change.roster")
    net.cli("network", "change-operator", "change.roster", "north", "--slots", "99")
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "delegate", "change.roster")
    done = net.cli("roster", "update", "--dir", "HQ", "delegate", must=False, show=True)
    if done.returncode == 0 and not net.office_in("HQ", "Goma")["revoked"]:
        return "the command passed over a revocation, and reported success"


run(test)
