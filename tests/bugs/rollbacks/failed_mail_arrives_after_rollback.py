"""Three messages for an absent office are cancelled. One passes its deadline, and the recipient hears of another.
A snapshot rolls their sender back to before the cancels. None that read `failed` may arrive (P23).

--control: nothing goes back.
"""

import signal

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network(offices=3)
    a, b, c = net.offices
    b.stop(), c.stop()
    a.restart()  # So that it does not take the recipients to be there, and keys nothing.
    a.ready()
    ids = expired, _, heard = a.send(b, b"1", "&deadline_s=10"), a.send(b, b"2"), a.send(c, b"3")
    a.signal(signal.SIGSTOP)
    copy = snapshot(a)
    a.signal(signal.SIGCONT)
    for id in ids:
        a.json("DELETE", f"/v1/messages/{id}")
    c.start()
    a.await_state(heard, "failed")
    a.await_state(expired, "failed")
    failed = {id for id in ids if a.state(id) == "failed"}
    a.stop()
    if not CONTROL:
        roll_back(a, copy)
    net.start()
    until(lambda: all(a.state(id) in ("delivered", "failed") for id in ids), 60, "it did not settle")
    if failed & {entry["id"] for entry in b.inbox() + c.inbox()}:
        return "a message read `failed`, and then arrived"


run(test)
