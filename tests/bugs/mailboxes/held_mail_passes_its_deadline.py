"""Held mail passes its deadline while its sender is off, and its recipient then comes on.

--control: the deadline is a week.
"""

import time

from rig.clocks import Calendar
from rig.verdict import CONTROL, need, run, within


def test():
    net = Calendar(offices=3)
    a, b, mailbox = net.offices
    b.use_mailbox(mailbox, a)
    a.await_state(a.send(b, b"only good for today", f"&deadline_s={86400 * (7 if CONTROL else 1)}"), "held")
    a.stop()
    net.set_day(2)
    time.sleep(3)
    mailbox.restart()
    mailbox.ready()
    b.start()
    b.ready()
    has_arrived = within(b.inbox, 30)
    need(has_arrived or not CONTROL, "mail within its deadline did not arrive")
    if has_arrived and not CONTROL:
        return "held mail arrived after its deadline, by a day"


run(test)
