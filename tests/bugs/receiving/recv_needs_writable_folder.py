"""A reader sees the office's folder read-only, as under systemd's ProtectSystem=strict or a container's `:ro`.

--control: it may write.
"""

import os
import subprocess

from rig.network import Network
from rig.program import cli
from rig.verdict import CONTROL, run


def test():
    a, b = Network(offices=2, relays=48).offices
    b.greet(a)
    a.await_state(a.send(b, b"mail"), "delivered")
    os.mkdir("view")
    subprocess.run(["mount", "--bind", "-o", "rw" if CONTROL else "ro", b.dir, "view"], check=True)
    done = cli("recv", "--dir", "view")
    if done.out != "mail":
        return f"`recv` exits {done.returncode}: {done.err}"


run(test)
