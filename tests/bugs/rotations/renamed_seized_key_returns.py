"""After the root's export Goma is seized and revoked, and a thief of the delegate's key signs for it again. The new key
works without --office, and renames Goma. It then takes over, naming nobody. The key must stay void. Control: the new
key renames Juba.
"""

import shutil

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, within


def test():
    net = Deployment()
    net.found()
    for name in ("HQ", "Goma", "Juba"):
        net.enrol(name)
    net.run("HQ")
    for file in ("good.roster", "change.roster"):
        net.cli("roster", "export", "--dir", "HQ", file)
    shutil.copytree("delegate", "stolen")
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ")
    for old, new in (("Goma", "Sake"), ("Sake", "Goma")):
        net.cli("delegate", "rename", "--dir", "stolen", old, new)
    net.cli("roster", "update", "--dir", "HQ", "stolen")
    net.rotate("change.roster", "--stolen-since", "good.roster")
    reissue = "delegate", "reissue", "--dir", "new-delegate"
    net.cli(*reissue)
    net.cli("delegate", "rename", "--dir", "new-delegate", "Juba" if CONTROL else "Goma", "Sake")
    net.cli("roster", "update", "--dir", "HQ", "new-delegate", must=False, show=True)
    done = net.cli(*reissue, "--office", "HQ", show=True)
    need("Published" in done.out, "not published")
    name = "Sake" if not CONTROL and net.office_in("HQ", "Sake") else "Goma"
    if not net.office_in("HQ", name)["revoked"]:
        net.start("Goma")
        net.send("HQ", name, b"secret")
        if within(lambda: net.recv("Goma") == b"secret", 30, 0.5):
            return f"the seized key reads new mail after the reissue, which said: {done.out!r}"


run(test)
