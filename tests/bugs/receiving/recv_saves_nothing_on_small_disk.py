"""The inbox holds more than the `--out` disk has free. `recv` saves none of it, however often it is run."""

import os
import subprocess
import sys
from pathlib import Path

from rig.network import Network
from rig.program import PROGRAM, cli, release
from rig.verdict import CONTROL, run, say, until

COUNT = 2000


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    a.batch(b, [({}, os.urandom(4000)) for _ in range(COUNT)])
    until(lambda: b.get("/v1/status")["store"]["inbox_messages"] == COUNT, 120, "not delivered")
    out = Path("out")
    out.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={64 if CONTROL else 4}m", "small", out], check=True)
    program, saved = release("0.4") if "--old" in sys.argv else PROGRAM, []
    for _ in range(5):
        done = cli("recv", "--dir", b.dir, "--out", out, program=program)
        saved.append(len(done.out.split()))
        say(done.returncode, saved[-1], done.err[-200:])
        for path in done.out.split():
            os.unlink(path)
    if not any(saved):
        return f"five runs of recv saved {saved} messages of 4 KB into an empty folder with 4 MiB free"


run(test)
