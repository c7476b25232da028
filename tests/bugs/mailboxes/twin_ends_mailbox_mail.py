"""A standby copy takes over while its office is cut off, sends one message, and is stopped. The office, which is back
and says `can_send`, then sends new mail by way of the recipient's mailbox. That must arrive (P114, P132).

--control: the copy takes over but sends nothing.
"""

import signal
import time

from rig.lines import cut, fit_line, mend, twin_of
from rig.mail import deliver
from rig.network import stopped_network
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = stopped_network(offices=3)
    a, r, box = net.offices[0], net.offices[1], net.offices[2]
    r.configure(f'mailbox = "{box}"')
    b = twin_of(net, a)
    fit_line(a)
    net.start()
    r.ready()
    b.start()
    need(deliver(a, r, b"before"), "not delivered")
    cut(net)
    b.ready()
    need(CONTROL or deliver(b, r, b"from the copy"), "the copy's mail did not arrive")
    r.drain()
    b.stop()
    mend()
    time.sleep(10)
    a.ready()
    lost = []
    for shift in range(3):
        r.stop()
        id = a.send(r, b"new")
        until(lambda: a.state(id) == "held", 40, "not held")
        cut(net)
        a.signal(signal.SIGSTOP)
        r.start()
        r.ready()
        came = within(lambda: id in [e["id"] for e in r.inbox()], 8)
        time.sleep(4)
        r.stop()
        a.signal(signal.SIGCONT)
        mend()
        within(lambda: a.state(id) in ("delivered", "failed"), 25)
        print("shift", shift, "arrived:", bool(came), "the sender says:", a.fate(id), flush=True)
        lost += [] if came else [id]
    return lost and f"{len(lost)} of 3 new messages did not arrive: {[a.fate(id) for id in lost]}"


run(test)
