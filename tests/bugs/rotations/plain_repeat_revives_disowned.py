"""A thief of the delegate's key gives Goma its own key, which the root's export shows. Later it revokes that key, and
signs for it again from a copy. The root brings Goma back, and the new key takes over without --office and then with it.
The thief's key must stay out. Control: the thief only renames another office after the export.
"""

import shutil

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, within


def test():
    net = Deployment()
    net.found()
    for name in ("HQ", "Goma", "Juba"):
        net.enrol(name)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    key = net.init_office("Thief")
    net.cli("delegate", "succeed", "--dir", "delegate", "Goma", "--key", key, "--office", "HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    shutil.copytree("delegate", "copy")
    if CONTROL:
        net.cli("delegate", "rename", "--dir", "delegate", "Juba", "Other")
    else:
        net.cli("delegate", "rename", "--dir", "copy", "Goma", "Sake")
        net.cli("delegate", "rename", "--dir", "copy", "Sake", "Goma")
        net.revoke_unpublished("--dir", "delegate", "Goma")
        net.cli("roster", "update", "--dir", "delegate", "copy")
    net.cli("roster", "update", "--dir", "HQ", "delegate")
    net.rotate("change.roster", "--stolen-since", "good.roster", "--bring-back", "Goma")
    reissue = "delegate", "reissue", "--dir", "new-delegate"
    net.cli(*reissue, show=True)
    net.cli("roster", "update", "--dir", "HQ", "new-delegate", show=True)
    done = net.cli(*reissue, "--office", "HQ", show=True, must=False)
    if net.office_in("HQ", "Goma")["revoked"]:
        return "Goma is not back"
    if net.office_in("HQ", "Goma")["key"] == key and done.returncode == 0:
        net.cli("roster", "update", "--dir", "Thief", "HQ")
        net.start("Thief")
        net.send("HQ", "Goma", b"secret")
        if within(lambda: net.recv("Thief") == b"secret", 30, 0.5):
            return f"the key that the new key had voided reads Goma's mail: {done.out!r}"


run(test)
