"""A command of `recv --exec` must get all of its message, or be killed.

The process between `recv` and its command is killed while an importer reads a message of 9 MiB. It alone held the
command's input open, and `recv` does nothing about the command.

--control: `recv` is killed instead.
"""

import os
from pathlib import Path
from signal import SIGKILL

from rig.deployment import Deployment
from rig.office import MIB
from rig.program import PROGRAM, spawn
from rig.verdict import CONTROL, run, until, within

IMPORTER = """
mkdir began || exit 1
until [ -e go ]; do sleep 0.1; done
cat >draft && mv draft imported
"""


def test():
    net = Deployment()
    net.found(each=3)
    for name in ("HQ", "Goma"):
        net.enrol(name)
    net.run("HQ", "Goma")
    body = os.urandom(9 * MIB)
    net.send("Goma", "HQ", body)
    recv = spawn([PROGRAM, "recv", "--dir", "HQ", "--follow", "--exec", IMPORTER])
    until(Path("began").exists, 240, "the command does not run")
    guard = min(
        int(it) for path in Path(f"/proc/{recv.pid}/task").glob("*/children") for it in path.read_text().split()
    )
    os.kill(recv.pid if CONTROL else guard, SIGKILL)
    Path("go").touch()
    if within(Path("imported").exists, 10) and (got := Path("imported").read_bytes()) != body:
        return f"the importer took part of a message for all of it: {len(got)} of {len(body)} bytes"


run(test)
