"""Sixteen messages of 1 MiB are saved, one a run, in a folder that has room for one.

--control: it has room for all.
"""

import os
import subprocess

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until


def test():
    net = Network(offices=2)
    (a, b), out = net.offices, net.home / "out"
    net.ready()
    a.batch(b, [({}, os.urandom(MIB)) for _ in range(16)])
    until(lambda: len(b.inbox()) == 16, 120, "the mail did not arrive")
    out.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={20000 if CONTROL else 1100}k", "small", out], check=True)
    while b.inbox():
        ran = b.cli("recv", "--out", out)
        if not ran.stdout:
            return f"recv saves nothing, though the first fits: {ran.stderr}"
        for file in out.glob("[!.]*"):
            file.unlink()


run(test)
