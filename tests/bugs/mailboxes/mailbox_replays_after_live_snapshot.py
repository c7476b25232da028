"""A running recipient and its mailbox get snapshots. In that same run it collects held mail, and both then go back.
The parcel is then void, so the mail comes again only once its sender is on. It must be marked whenever it comes.

--control: nothing goes back.
"""

import signal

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
    b.start()
    b.ready()
    b.signal(signal.SIGSTOP)
    copies = {office: snapshot(office) for office in (mailbox, b)}
    b.signal(signal.SIGCONT)
    mailbox.start()
    need(b.take(1, 90), "it did not arrive")
    for office, copy in copies.items():
        office.kill()
        if not CONTROL:
            roll_back(office, copy)
    for office in copies:
        office.start()
    b.ready()
    again = within(b.inbox, 60)
    if not again and not CONTROL:
        a.start()
        if not (again := within(b.inbox, 120)):
            return "held mail is stranded, though its sender is on"
    if any(not entry["redelivered"] for entry in again):
        return "a collected message was shown again with no `redelivered`"


run(test)
