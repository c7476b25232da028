"""`backup` gets SIGTERM while it writes, as from a time limit or a shutdown. What it had written must be gone, at the
latest once the next backup to that folder has ended.

--control: it is not stopped.
"""

import os
import signal
from pathlib import Path

from rig.deployment import Deployment, post
from rig.program import PROGRAM, spawn
from rig.verdict import CONTROL, need, run, until


def test():
    net = Deployment()
    net.found(each=3)
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("Goma")
    need(post("Goma", "HQ", os.urandom(8 << 20))[0] == 202, "the send was refused")
    Path("backups").mkdir()

    def hidden():
        return sum(file.stat().st_size for file in Path("backups").glob(".*"))

    # As on a slow disk.
    slowly = ["strace", "-D", "-o", "/dev/null", "-e", "inject=fsync:delay_exit=3s"]
    backup = spawn([*slowly, PROGRAM, "backup", "--dir", "Goma", "--out", "backups/monday"])
    until(lambda: hidden() >= 8 << 20, 60, "nothing is written")
    if not CONTROL:
        backup.send_signal(signal.SIGTERM)
    backup.wait(60)
    net.cli("backup", "--dir", "Goma", "--out", "backups/tuesday")
    if hidden():
        return f"{hidden() >> 20} MiB of the stopped backup stay in hidden files"


run(test)
