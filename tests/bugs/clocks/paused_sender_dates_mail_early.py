"""A running office is paused for three days with all its clocks, and accepts mail before it hears from a relay again.

--control: no day passes.
"""

import time
from datetime import datetime
from signal import SIGCONT, SIGSTOP

from rig.clocks import Calendar
from rig.verdict import CONTROL, run, until


def test():
    net = Calendar(offices=2)
    a, b = net.offices
    a.restart()  # It now has the machine's clock, for which no day passes.
    b.greet(a)
    a.signal(SIGSTOP)
    time.sleep(2)
    net.signal_relays(SIGSTOP)
    days = 0 if CONTROL else 3
    net.set_day(days)
    time.sleep(3)
    a.signal(SIGCONT)
    a.send(b, b"after the pause")
    sent = time.time() + days * 86400
    net.signal_relays(SIGCONT)
    (entry,) = until(b.inbox, 120, "not delivered")
    early = sent - datetime.fromisoformat(entry["sent_at"]).timestamp()
    if abs(early) > 600 and not entry["sent_at_is_estimate"]:
        return f"`sent_at` is early by {early:.0f} s, and is not called an estimate"


run(test)
