"""Held mail is collected. Snapshots then roll the recipient and its mailbox back to before it was fetched.

--control: nothing goes back.
"""

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network()
    a, b, mailbox = net.offices
    b.use_mailbox(mailbox, a)
    a.await_state(a.send(b, b"pay once"), "held")
    a.stop()
    mailbox.stop()
    copies = {office: snapshot(office) for office in (mailbox, b)}
    for office in copies:
        office.start()
    need(b.take(1, 60), "it did not arrive")
    for office, copy in copies.items():
        office.stop()
        if not CONTROL:
            roll_back(office, copy)
    for office in copies:
        office.start()
    b.ready()
    if any(not entry["redelivered"] for entry in within(b.inbox, 30)):
        return "a collected message was shown again with no `redelivered`"


run(test)
