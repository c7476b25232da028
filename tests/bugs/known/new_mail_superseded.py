# Expected to fail: ('failed', 'superseded')
"""A sender loses its disk, accepts new mail while its link is down, and restarts before it has reached a relay.

--control: it does not restart.
"""

import signal

from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network(offices=2)
    a, b = net.offices
    b.greet(a)
    net.signal_relays(signal.SIGSTOP)
    a.wipe()
    until(a.serves, 60, "the sender did not start")
    id = a.send(b, b"written on the new disk")
    if not CONTROL:
        a.restart()
    net.signal_relays(signal.SIGCONT)
    until(lambda: a.state(id) in ("delivered", "failed"), 90, "it did not settle")
    if a.state(id) == "failed":
        return f"mail that the new disk accepted reads {a.fate(id)}"


run(test)
