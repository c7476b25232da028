"""`recv --follow --out x | worker` has saved 1,500 messages, and its worker takes its time over the paths. The office
restarts cleanly. A second `recv --follow --out` must wait for it, and not hand the same messages over. No reader is
killed. --control: no restart.
"""

import os
import subprocess
import time
from pathlib import Path

from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, say, until

COUNT = 1500


def test():
    net = Network(2, 48)
    (a, b), x = net.offices, net.home / "x"
    y = net.home / "y"
    b.greet(a)
    a.await_state(a.batch(b, [({}, os.urandom(16)) for _ in range(COUNT)])[-1], "delivered")
    first = spawn(b.command("recv", "--follow", "--out", x), stdout=subprocess.PIPE, text=True)
    path = Path(first.stdout.readline().strip())
    if not CONTROL:
        b.restart()
    second = spawn(b.command("recv", "--follow", "--out", y), stdout=open(net.home / "paths", "w"))
    time.sleep(6)  # only so that a reader which does not wait has the time to show it
    names = {path.name} | {Path(first.stdout.readline().strip()).name for _ in range(COUNT - 1)}
    until(lambda: not b.inbox(), 30, "not collected")
    twice = names & {Path(it).name for it in (net.home / "paths").read_text().split()}
    say("readers:", first.poll(), second.poll())
    if twice:
        return f"{len(twice)} of {COUNT} messages went to both readers, unasked"
    if second.poll() is not None:
        return f"the second `recv --follow` exited {second.poll()} at the restart, though no reader was cut off"


run(test)
