"""While a routine rotation is with the root, the old key gives Goma a successor. The rotation is handed in. The
successor is then seized, and the new key revokes Goma, which is "Published". The `take-over` that `doctor` asks for
must not put the seized key in force. Control: the take-over comes before the revocation.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, within


def test():
    net = Deployment()
    net.found()
    for name in ("HQ", "Goma"):
        net.enrol(name)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("delegate", "succeed", "--dir", "delegate", "Goma", "--key", net.init_office("Seized"), "--office", "HQ")
    net.rotate("change.roster")
    new = "--dir", "new-delegate", "--office", "HQ"
    if CONTROL:
        net.cli("delegate", "take-over", "--adopt-all", *new, show=True)
    net.cli("delegate", "revoke", *new, "Goma", show=True)
    net.send("HQ", "Goma", b"for the next successor")
    net.cli("delegate", "take-over", "--adopt-all", *new, show=True)
    if not net.office_in("HQ", "Goma")["revoked"]:
        net.cli("roster", "update", "--dir", "Seized", "HQ")
        net.start("Seized")
        return f"the revoked successor is in force, and reads {within(lambda: net.recv('Seized'), 60, 0.5)}"


run(test)
