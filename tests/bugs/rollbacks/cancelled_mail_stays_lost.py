"""Held mail arrives in spite of its cancel. A snapshot rolls the recipient back, and later mail of the channel gets
there first.

--control: it is not cancelled.
"""

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network()
    a, b, mailbox = net.offices
    b.use_mailbox(mailbox, a)
    copy = snapshot(b)
    first = a.send(b, b"first")
    a.await_state(first, "held")
    mailbox.stop()
    if not CONTROL:
        a.json("DELETE", f"/v1/messages/{first}")
    a.stop()
    mailbox.start()
    b.start()
    until(b.inbox, 60, "the first did not arrive")
    mailbox.stop()  # So that the tombstone comes only after the rollback.
    a.start()
    a.await_state(first, "delivered")
    b.stop()
    mailbox.start()
    second = a.send(b, b"second")
    a.await_state(second, "held")
    a.stop()
    roll_back(b, copy)
    b.start()
    within(b.inbox, 20)
    a.start()
    a.await_state(second, "delivered")
    if not within(lambda: len(b.inbox()) == 2, 20):
        return f"its sender has a copy, and the first message stays {a.fate(first)}"


run(test)
