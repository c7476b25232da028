"""`recv --wait --out` saves a message, and finds the next one damaged, whose sender is off.

--control: nothing is damaged.
"""

import os

from rig.disks import flip, written_by
from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(offices=2)
    (a, b), out = net.offices, net.home / "out"
    b.greet(a)
    a.await_state(a.send(b, b"words", "&filename=sound"), "delivered")
    _, first, last = written_by(b, lambda: a.await_state(a.send(b, os.urandom(20000)), "delivered"))
    a.stop()
    if not CONTROL:
        flip(b, (first + last) // 2)
    recv = spawn(b.command("recv", "--wait", "--out", out))
    until((out / "sound").exists, 60, "nothing was saved")
    if not within(lambda: recv.poll() is not None, 60):
        return "recv has saved a message, and goes on waiting for one"
    if recv.returncode != (0 if CONTROL else 5):
        return f"recv exits {recv.returncode}"


run(test)
