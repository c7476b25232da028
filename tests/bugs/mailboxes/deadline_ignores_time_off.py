"""An office whose link is down is given mail with a short deadline, and is switched off until long after that.
It may refuse that mail, and must accept mail with the usual deadline. --control: it has its link.
"""

import signal
import time

from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    net = Network(offices=2)
    a, b = net.offices
    b.greet(a)
    a.stop()
    b.stop()
    if not CONTROL:
        net.signal_relays(signal.SIGSTOP)
    a.start()
    if CONTROL:
        a.ready()
    id = a.try_send(b, b"only good for 15 s", "&deadline_s=15")
    need(id or not CONTROL, "an office with its link refused a deadline")
    a.send(b, b"no hurry")
    a.stop()
    net.signal_relays(signal.SIGCONT)
    b.start()
    time.sleep(35 if id else 0)
    a.start()
    got = [body for _, body in b.take(1, 60)]
    if got != [b"no hurry"]:
        return f"20 s past the deadline, the recipient got {got}"


run(test)
