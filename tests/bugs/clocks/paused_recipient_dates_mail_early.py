"""A running office is paused for three days with all its clocks, and stores mail before it has heard the time.

--control: no day passes.
"""

import time
from datetime import datetime
from signal import SIGCONT, SIGSTOP

from rig.clocks import Calendar
from rig.verdict import CONTROL, run, until


def test():
    net = Calendar(offices=2, relays=48)
    a, b = net.offices
    b.restart()  # It now has the machine's clock, for which no day passes.
    b.greet(a)
    b.signal(SIGSTOP)
    days = 0 if CONTROL else 3
    net.set_day(days)
    time.sleep(3)
    a.send(b, b"during the pause")
    resumed = time.time() + days * 86400
    b.signal(SIGCONT)
    (entry,) = until(b.inbox, 120, "not delivered")
    if (early := resumed - datetime.fromisoformat(entry["received_at"]).timestamp()) > 600:
        return f"`received_at` is early by {early:.0f} s"


run(test)
