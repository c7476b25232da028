"""An office's virtual machine is suspended for 8 days, so its clocks stand still. Mail that it accepts on waking
expires at once.

The office is stopped with SIGSTOP, and libfaketime moves the relays' clocks 8 days on meanwhile.
"""

import signal
import time

from rig.clocks import Calendar
from rig.verdict import CONTROL, run, within


def test():
    net = Calendar(offices=2)
    a, b = net.offices
    a.restart()
    b.greet(a)
    b.stop()
    a.signal(signal.SIGSTOP)
    net.set_day(0 if CONTROL else 8)
    time.sleep(20)
    a.signal(signal.SIGCONT)
    time.sleep(0.5)
    message, began = a.send(b, b"written today, with the default deadline of 7 days"), time.monotonic()
    within(lambda: a.state(message) in ("failed", "overdue"), 40, 0.2)
    print(f"{time.monotonic() - began:.0f} s after acceptance:", a.fate(message))
    b.start()
    within(lambda: a.state(message) in ("failed", "delivered"), 30)
    if a.state(message) != "delivered":
        return (
            f"a message with a deadline of 7 days reads {a.fate(message)} within {time.monotonic() - began:.0f} s "
            "of its acceptance"
        )


run(test)
