"""`key lock --key-file` names a missing file on a file system in memory, such as `/run`, and so makes the secret there.
The command must refuse, or it or `doctor` must warn, before a reboot takes the only secret.

--control: the office restarts with no reboot.
"""

import subprocess

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, until


def sh(*command):
    subprocess.run(command, check=True)


def test():
    net = Deployment()
    net.found(each=3)
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("Goma")
    sh("mount", "--mkdir", "-t", "tmpfs", "none", "run")
    locked = net.cli("key", "lock", "--dir", "Goma", "--key-file", "run/secret", must=False, show=True)
    if locked.err or "ok      at rest" not in net.cli("doctor", "--dir", "Goma", must=False, show=True).out:
        return None
    id = net.send("Goma", "HQ", b"report")
    net.stop("Goma")
    if not CONTROL:
        sh("umount", "run")
    net.start("Goma")
    until(lambda: net.processes["Goma"].poll() or net.message("Goma", id), 60, "it neither serves nor exits", 0.2)
    if net.processes["Goma"].poll():
        net.cli("key", "recovery", "--dir", "Goma", must=False, show=True)
        return "`doctor` found the lock sound, and after a reboot no secret is left that opens the accepted mail"


run(test)
