"""docs/applications.md: "Give the command a time limit of its own", and "If `recv` ends, its command is killed with all
that it has started".

An importer runs under `timeout`, which makes a process group of its own. `recv` is stopped while the importer reads a
message of 9 MiB. The importer must be killed, or get all of it.

--control: no `timeout`.
"""

import os
from pathlib import Path

from rig.deployment import Deployment
from rig.office import MIB
from rig.program import PROGRAM, spawn
from rig.verdict import CONTROL, run, until, within

IMPORTER = """
touch began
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
    Path("importer").write_text(IMPORTER)
    command = "sh importer" if CONTROL else "timeout 300 sh importer"
    recv = spawn([PROGRAM, "recv", "--dir", "HQ", "--follow", "--exec", command])
    until(Path("began").exists, 240, "the command does not run")
    recv.terminate()
    recv.wait(60)
    Path("go").touch()
    if within(Path("imported").exists, 15) and (got := Path("imported").read_bytes()) != body:
        return f"the importer outlived recv, and took part of a message for all of it: {len(got)} of {len(body)} bytes"


run(test)
