"""Two messages are damaged while their sender is off, and a sound one from another office is behind them. `recv` exits
1 and gives nothing. Control: only one is damaged.
"""

import os

from rig.disks import flip, written_by
from rig.mail import deliver
from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    net = Network()
    net.ready()
    a, b, c = net.offices
    places = [written_by(b, lambda: deliver(a, b, os.urandom(600_000), f"&channel={it}"))[1] for it in ("x", "y")]
    deliver(c, b, b"sound")
    a.stop()
    for at in places[: 1 if CONTROL else 2]:
        flip(b, at + 300_000)
    done = b.cli("recv")
    print(done.returncode, len(done.stdout), done.stderr)
    if done.returncode not in (0, 5):
        return f"recv exits {done.returncode}"


run(test)
