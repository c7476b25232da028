# Expected to fail: held, uncancelled messages arrived
"""After ten sender restarts, cancelling one held message makes the recipient throw away the held mail behind it."""

import os
import time

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network()
    a, b, m = net.offices
    a.ready()
    b.ready()
    m.ready()
    b.restart(f'mailbox = "{m.name}"')
    b.greet(a)
    b.stop()
    for _ in range(3 if CONTROL else 10):  # Days on which it writes only to others.
        a.restart()
        a.send(m, b"daily report")
    a.restart()
    a.ready()
    ids = [a.send(b, os.urandom(4 * MIB if n == 0 else 100)) for n in range(4)]
    until(lambda: all(a.state(i) == "held" for i in ids), 40, "not held")
    need(a.call("DELETE", f"/v1/messages/{ids[0]}")[0] == 200, "cancel")
    time.sleep(6)
    print([a.state(i) for i in ids])
    a.stop()
    b.start()
    got = [i for i, _ in b.take(3, 35)]
    need(ids[0] not in got, "the cancel came too late")
    if not set(ids[1:]) <= set(got):
        return f"{len(got)} of the 3 held, uncancelled messages arrived in the recipient's next shift (35 s)"


run(test)
