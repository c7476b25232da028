"""Promise: "The mailbox keeps a message until its deadline", and "mail arrives in the recipient's next shift"
(docs/mailboxes.md).

Trigger: mail with a deadline of 90 days is held. A month later its recipient has a shift while the mailbox is down, and
is then away for 32 days. --control: for 25.
"""

import time

from rig.clocks import Calendar
from rig.verdict import CONTROL, run, within


def test():
    net = Calendar(offices=3, relays=48)
    a, b, box = net.offices
    b.use_mailbox(box, a)
    a.await_state(a.send(b, b"no hurry", f"&deadline_s={90 * 86400}"), "held")
    a.stop()
    box.stop()
    net.set_day(31)
    time.sleep(3)
    b.start()
    b.ready()
    time.sleep(8)
    b.stop()
    net.set_day(31 + (25 if CONTROL else 32))
    time.sleep(3)
    b.start()
    b.ready()
    time.sleep(5)
    box.start()
    if not within(b.inbox, 30):
        return "held mail that was within its deadline did not arrive"


run(test)
