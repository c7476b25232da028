# Takes minutes.
"""An office sends its last mail while it is still catching up on the roster, and then loses its disk. Mail that its
new store accepts, with its epoch held, fails as `superseded` after a plain restart: again and again.
"""

import shutil
import time

from rig.network import Network
from rig.proxy import far_proxy
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(offices=60)
    a, b, m, *others = net.offices
    a.ready()
    b.ready()
    m.ready()
    b.restart(f'mailbox = "{m.name}"')
    b.greet(a)
    a.stop()
    for other in others:  # While the sender is off, other offices name a mailbox, which adds to the roster.
        if not CONTROL:
            other.restart(f'mailbox = "{m.name}"')
            other.ready()
            time.sleep(0.2)
        other.stop()
    time.sleep(3)
    a.configure(far_proxy(7599, 0.3))
    a.start()
    last = a.send(b, b"written just after the start")
    need(len(b.take(1, 40)) == 1 and within(lambda: a.state(last) == "collected", 10), "not delivered")
    time.sleep(8)
    b.stop()
    a.stop()
    shutil.rmtree(a.data)
    a.configure('proxy = "none"')
    ids, got = [], []
    for shift in range(4):  # From here on the two work in shifts.
        a.start()
        a.ready()
        ids += [a.send(b, b"new mail")] if shift < 3 else []
        time.sleep(6)
        said = [a.fate(it) for it in ids]
        a.stop()
        b.start()
        got += b.take(99, 7)
        b.stop()
        print("shift", shift, ": the sender says", said, "; the recipient has", len(got))
    if len(got) < len(ids):
        return f"{len(got)} of {len(ids)} messages of the new store arrived; their sender says {said}"


run(test)
