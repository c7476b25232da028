# Expected to fail: ('failed', 'superseded')
"""A snapshot rolls a sender back. It accepts new mail with its link down, and restarts before it reaches a relay.

--control: it does not restart.
"""

import signal

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.stop()
    copy = snapshot(a)
    a.start()
    b.greet(a)
    a.stop()
    net.signal_relays(signal.SIGSTOP)
    roll_back(a, copy)
    a.start()
    id = a.send(b, b"written on the old disk")
    if not CONTROL:
        a.restart()
    net.signal_relays(signal.SIGCONT)
    until(lambda: a.state(id) in ("delivered", "failed"), 90, "it did not settle")
    if a.state(id) == "failed":
        return f"mail that the old disk accepted reads {a.fate(id)}"


run(test)
