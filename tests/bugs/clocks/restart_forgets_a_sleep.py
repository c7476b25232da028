"""A laptop accepts mail with a deadline of two hours while it has no link, and sleeps for three. It is restarted before
the link returns. The mail must not leave.

--control: it is not restarted.
"""

import signal
import time

from rig.times import HOUR, World
from rig.verdict import CONTROL, run, until


def test():
    net = World(offices=2)
    laptop, hq = net.offices
    hq.greet(laptop)
    net.signal_relays(signal.SIGSTOP)
    time.sleep(10)
    stale, fresh = (laptop.send(hq, b"a note", f"&deadline_s={hours * HOUR}") for hours in (2, 4))
    laptop.signal(signal.SIGSTOP)
    net.go_on(3 * HOUR)
    laptop.signal(signal.SIGCONT)
    time.sleep(5)
    if not CONTROL:
        laptop.restart()
    net.signal_relays(signal.SIGCONT)
    until(lambda: {*map(laptop.state, (stale, fresh))} <= {"delivered", "failed"}, 120, "the notes do not settle")
    if laptop.state(stale) != "failed":
        return f"after a sleep of three hours, mail with a deadline of two reads {laptop.fate(stale)}"
    if laptop.state(fresh) == "failed":
        return "mail has failed before its deadline"


run(test)
