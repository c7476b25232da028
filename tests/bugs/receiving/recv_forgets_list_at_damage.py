"""A `recv --out` is cut off between saving and collecting. One of its messages is then damaged in the office, and
heals. --control: nothing is damaged.
"""

import os
import subprocess

from rig.disks import flip, written_by
from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2)
    (a, b), out = net.offices, net.home / "out"
    b.greet(a)

    def deliver(name):
        id = a.send(b, os.urandom(20000), f"&filename={name}&channel={name}")
        a.await_state(id, "delivered")
        return id

    id, first, last = written_by(b, lambda: deliver("damaged"))
    deliver("sound")
    unread, closed = os.pipe()
    os.close(unread)
    need(subprocess.call(b.command("recv", "--out", out), stdout=closed) == 141, "recv was not cut off")
    a.stop()
    if not CONTROL:
        b.stop()
        flip(b, (first + last) // 2)
        b.start()
        until(lambda: b.call("GET", f"/v1/inbox/{id}")[0] == 500, 60, "the damage was not found")
    need(b.cli("recv", "--out", out).returncode == (0 if CONTROL else 5), "recv did not pass over the damage")
    a.start()
    until(lambda: not any(entry.get("damaged") for entry in b.inbox()), 60, "it did not heal")
    need(b.cli("recv", "--out", out).returncode == 0 and not b.inbox(), "recv did not take the rest")
    if sorted(os.listdir(out)) != ["damaged", "sound"]:
        return f"two messages left {os.listdir(out)}"


run(test)
