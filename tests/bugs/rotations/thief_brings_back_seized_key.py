"""Goma is seized, and the delegate revokes it. A copy of the delegate's key was taken too, and its holder brings Goma's
key back with the ordinary commands. The agency rotates the key, and reissues --as-in a roster from before the seizure,
with no --bring-back. "A key of that roster that was revoked or replaced since stays void" (docs/deployment.md, P164).

--succeed: Goma also had a real successor. --control: the stolen key signs nothing.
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
        net.cli("roster", "update", "--dir", "stolen", "delegate")
        net.cli("delegate", "reissue", "--dir", "stolen")
        net.cli("delegate", "reissue", "--dir", "stolen", "--as-in", "good.roster", "--bring-back", "Goma", show=True)
        net.cli("roster", "update", "--dir", "HQ", "stolen", show=True)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster")
    reissue = "delegate", "reissue", "--dir", "new-delegate", "--as-in", "good.roster"
    done = net.cli(*reissue, "--office", "HQ", show=True)
    need("Published" in done.out, "not published")
    say(net.office_in("HQ", "Goma"))
    net.start("Goma")
    net.send("HQ", "Goma", b"secret")
    if within(lambda: net.recv("Goma") == b"secret", 30, 0.5):
        return f"the seized Goma reads new mail after the reissue, which said: {done.out}"


run(test)
