# Expected to fail: the mailbox has no copy
"""A receipt that was made before a message was deposited puts off that message's renewal, so the mailbox erases it."""

import time

from rig.clocks import Calendar
from rig.verdict import CONTROL, need, run, until


def test():
    net = Calendar(offices=4)
    a, b, m, n = net.offices
    net.ready()
    b.restart(f'mailbox = "{m.name}"')
    a.restart(f'mailbox = "{n.name}"')
    b.greet(a)
    b.stop()
    first = a.send(b, b"first")
    until(lambda: a.state(first) == "held", 30, "not held")
    a.stop()
    b.start()
    need(len(b.take(1, 30)) == 1, "the first did not arrive")
    time.sleep(7)
    b.stop()
    if not CONTROL:
        n.stop()  # The sender's own mailbox, which has the receipt, is down during one shift.
    a.start()
    a.ready()
    time.sleep(3)
    second = a.send(b, b"second", f"&deadline_s={90 * 86400}")
    until(lambda: a.state(second) == "held", 30, "not held")
    if not CONTROL:
        n.start()
    for day in [15, 22, 29, 32]:
        a.stop()
        net.set_day(day)
        time.sleep(2.2)
        m.restart()
        n.restart()
        m.ready()
        n.ready()
        a.start()
        a.ready()
        time.sleep(6)
        print("day", day, a.fate(first), a.fate(second))
    said = a.fate(second)
    a.stop()
    b.start()
    if not b.take(1, 15):
        return (
            f"on day 32 the mailbox has no copy of mail that reads {said}, though its sender was online on days "
            "22, 29 and 32"
        )


run(test)
