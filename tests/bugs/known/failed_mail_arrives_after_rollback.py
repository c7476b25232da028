# Expected to fail: read `failed`, and then arrived
"""A waiting message is cancelled, and reads `failed`. A snapshot then rolls its sender back to before the cancel.

--control: nothing goes back.
"""

import signal

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network(offices=2)
    a, b = net.offices
    b.stop()
    a.restart()  # So that it does not take the recipient to be there, and keys nothing.
    id = a.send(b, b"called off")
    a.signal(signal.SIGSTOP)
    copy = snapshot(a)
    a.signal(signal.SIGCONT)
    a.json("DELETE", f"/v1/messages/{id}")
    a.await_state(id, "failed")
    a.stop()
    if not CONTROL:
        roll_back(a, copy)
    net.start()
    until(lambda: a.state(id) in ("delivered", "failed"), 60, "it did not settle")
    if b.inbox():
        return "a message read `failed`, and then arrived"


run(test)
