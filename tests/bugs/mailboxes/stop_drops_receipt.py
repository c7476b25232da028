"""A recipient collects held mail, and is stopped at once. Its sender must hear of that in its own next shift.

--control: the recipient stays on for 10 s more.
"""

import time

from rig.network import Network
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network()
    a, b, mailbox = net.offices
    b.use_mailbox(mailbox, a)
    id = a.send(b, b"read at the end of a shift")
    a.await_state(id, "held")
    a.stop()
    b.start()
    need(b.take(1, 60), "it did not arrive")
    time.sleep(10 if CONTROL else 0)
    b.stop()
    a.start()
    if not within(lambda: a.state(id) == "collected", 45):
        return f"collected mail reads `{a.state(id)}` in its sender's next shift"


run(test)
