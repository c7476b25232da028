"""A second `recv --follow` starts while the first has the turn, since its pipe is not being read. The office restarts
cleanly. The second must outlast that. --control: no restart.
"""

import os
import subprocess
import time

from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(2, 48)
    a, b = net.offices
    b.greet(a)
    a.await_state(a.send(b, os.urandom(1 << 20)), "delivered")
    first = spawn(b.command("recv", "--follow"), stdout=subprocess.PIPE)
    first.stdout.read(1)
    second = spawn(b.command("recv", "--follow", "--out", net.home / "out"))
    until((net.home / "out").exists, 60, "the second did not start")
    time.sleep(5)
    need(second.poll() is None, "it did not wait")
    if not CONTROL:
        b.restart()
    time.sleep(5)
    if second.poll() is not None:
        return f"`recv --follow` exited {second.poll()} at a clean restart"


run(test)
