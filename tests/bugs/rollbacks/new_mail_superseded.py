"""A sender loses its disk, is given new mail while its link is down, and restarts before it has reached a relay.
Mail that it accepts must arrive, and mail that it refuses must be accepted once the link is back.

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
    id = a.try_send(b, b"written on the new disk")
    if not CONTROL:
        a.restart()
    net.signal_relays(signal.SIGCONT)
    id = id or a.insist(b, b"written on the new disk")
    until(lambda: a.state(id) in ("delivered", "failed"), 90, "it did not settle")
    if a.state(id) == "failed":
        return f"mail that the new disk accepted reads {a.fate(id)}"


run(test)
