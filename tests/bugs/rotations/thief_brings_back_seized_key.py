"""Goma is seized, and the delegate revokes it. A copy of the delegate's key was taken too, and its holder signs for
Goma's key again, under later versions. The root disowns it since a roster from before the seizure, naming nobody. The
key must stay void. --succeed: Goma also had a real successor. Control: the stolen key signs nothing.
"""

import shutil
import sys

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, say, within


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    shutil.copytree("delegate", "stolen")
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ", show=True)
    if "--succeed" in sys.argv:
        net.cli("delegate", "succeed", "--dir", "delegate", "Goma", "--key", net.init_office("Goma2"), "--office", "HQ")
    if not CONTROL:
        for old, new in (("Goma", "Sake"), ("Sake", "Beni"), ("Beni", "Goma")):
            net.cli("delegate", "rename", "--dir", "stolen", old, new)
        net.cli("roster", "update", "--dir", "HQ", "stolen", show=True)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster", "--stolen-since", "good.roster")
    reissue = "delegate", "reissue", "--dir", "new-delegate"
    done = net.cli(*reissue, "--office", "HQ", show=True)
    need("Published" in done.out, "not published")
    say(net.office_in("HQ", "Goma"))
    net.start("Goma")
    net.send("HQ", "Goma", b"secret")
    if within(lambda: net.recv("Goma") == b"secret", 30, 0.5):
        return f"the seized Goma reads new mail after the reissue, which said: {done.out}"


run(test)
