# Expected to fail: the key that the new key had voided reads
"""A thief of the delegate's key gives Goma its own key, which the root's export shows. Later it revokes that key and
brings it back. The new key reissues --as-in --bring-back Goma without --office, which voids the thief's key. HQ
refuses, and the new key runs a plain `reissue --office`. Its own voiding must stand (P164).

--control: the thief only renames another office after the export.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, within


def test():
    net = Deployment()
    net.found()
    for name in ("HQ", "Goma", "Juba"):
        net.enrol(name)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    key = net.init_office("Thief")
    net.cli("delegate", "succeed", "--dir", "delegate", "Goma", "--key", key, "--office", "HQ")
    for file in ("change.roster", "thiefs.roster"):
        net.cli("roster", "export", "--dir", "HQ", file)
    if CONTROL:
        net.cli("delegate", "rename", "--dir", "delegate", "Juba", "Other")
    else:
        net.cli("delegate", "revoke", "--dir", "delegate", "Goma")
        net.cli("delegate", "reissue", "--dir", "delegate")
        net.cli("delegate", "reissue", "--dir", "delegate", "--as-in", "thiefs.roster", "--bring-back", "Goma")
    net.cli("roster", "update", "--dir", "HQ", "delegate")
    net.rotate("change.roster")
    reissue = "delegate", "reissue", "--dir", "new-delegate"
    net.cli(*reissue, "--as-in", "good.roster", "--bring-back", "Goma", show=True)
    need(net.cli("roster", "update", "--dir", "HQ", "new-delegate", must=False, show=True).returncode, "not refused")
    done = net.cli(*reissue, "--office", "HQ", show=True, must=False)
    if net.office_in("HQ", "Goma")["key"] == key and done.returncode == 0:
        net.cli("roster", "update", "--dir", "Thief", "HQ")
        net.start("Thief")
        net.send("HQ", "Goma", b"secret")
        if within(lambda: net.recv("Thief") == b"secret", 30, 0.5):
            return f"the key that the new key had voided reads Goma's mail: {done.out!r}"


run(test)
