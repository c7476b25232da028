"""A sender leaves mail with a deadline of 90 days at a mailbox. Both offices are then away for 32 days.

--control: they are away for 25.
"""

import time

from rig.clocks import Calendar
from rig.verdict import CONTROL, run, within


def test():
    net = Calendar(offices=3)
    a, b, mailbox = net.offices
    b.use_mailbox(mailbox, a)
    a.await_state(a.send(b, b"no hurry", f"&deadline_s={90 * 86400}"), "held")
    a.stop()
    mailbox.stop()
    net.set_day(25 if CONTROL else 32)
    time.sleep(3)
    mailbox.start()
    mailbox.ready()
    within(lambda: not mailbox.metric("outbox_messages "), 15)
    b.start()
    b.ready()
    if not within(b.inbox, 20):
        return "the mail was held and within its deadline, and its recipient did not get it in its shift"


run(test)
