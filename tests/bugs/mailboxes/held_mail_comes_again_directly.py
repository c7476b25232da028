"""A running recipient gets a snapshot, fetches and collects held mail, and goes back before its relays hear of that.
The mail then comes straight from its sender, which never met the undone run. It must be marked.

--control: the recipient only stops, before it has fetched the mail. That must not be marked.
"""

import signal
import time

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(4)
    a, b, mailbox, third = net.offices
    b.use_mailbox(mailbox, a)
    a.await_state(a.send(b, b"pay once"), "held")
    a.stop()
    mailbox.stop()
    b.start()
    b.ready()
    # The relays hear of a run's first delivery at once, and of the next only after 30 s.
    third.send(b, b"other mail")
    need(b.take(1, 60), "the other mail did not arrive")
    time.sleep(2)
    if CONTROL:
        b.stop()
    else:
        b.signal(signal.SIGSTOP)
        copy = snapshot(b)
        b.signal(signal.SIGCONT)
        mailbox.start()
        need(b.take(1, 90), "it did not arrive")
        b.kill()
        mailbox.stop()
        roll_back(b, copy)
    b.start()
    a.start()
    (entry,) = until(b.inbox, 120, "it does not come from its sender")
    need("store_rolled_back" not in b.logged(), "the rollback was noticed")
    if entry["redelivered"] == CONTROL:
        return "it is marked with no crash" if CONTROL else "a collected message was shown again with no `redelivered`"


run(test)
