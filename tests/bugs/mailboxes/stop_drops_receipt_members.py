"""Three members collect held mail, and are all stopped at once. Its sender must hear of that in its next shift.

--control: they stay on for 10 s more.
"""

import signal
import time

from rig.group import Group
from rig.verdict import CONTROL, need, run, within


def test():
    net = Group(offices=3)
    b, a, mailbox = net.offices

    def stop():
        for member in net.members:
            member.signal(signal.SIGTERM)
        for member in net.members:
            member.stop(0)

    def start():
        for member in net.members:
            member.launch()
        for member in net.members:
            member.ready()

    net.healthy()
    stop()
    for member in net.members:
        member.configure(f'mailbox = "{mailbox}"')
    start()
    b.greet(a)
    stop()
    id = a.send(b, b"read at the end of a shift")
    a.await_state(id, "held")
    a.stop()
    # So that the members' start drops no receipt, which is another bug.
    mailbox.signal(signal.SIGSTOP)
    start()
    time.sleep(5)
    mailbox.signal(signal.SIGCONT)
    need(b.take(1, 60), "it did not arrive")
    time.sleep(10 if CONTROL else 0)
    stop()
    a.start()
    if not within(lambda: a.state(id) == "collected", 45):
        return f"collected mail reads `{a.state(id)}` in its sender's next shift"


run(test)
