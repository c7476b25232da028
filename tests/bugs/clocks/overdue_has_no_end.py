"""A message is on its way when its recipient falls silent for good. A year passes.

--control: the recipient comes back.
"""

import signal
import time

from rig.clocks import Calendar
from rig.verdict import CONTROL, run, until, within


def test():
    net = Calendar(offices=2)
    a, b = net.offices
    b.greet(a)
    b.signal(signal.SIGSTOP)
    id = a.send(b, b"was it read?")
    until(lambda: a.message(id)["exposure"], 60, "it was not keyed")
    a.stop()
    b.kill()
    net.set_day(365)
    time.sleep(3)
    a.start()
    if not CONTROL:
        a.await_state(id, "overdue")
    else:
        b.start()
    if not within(lambda: a.state(id) in ("delivered", "failed"), 20):
        return f"a year after its deadline, the message still reads `{a.state(id)}`"


run(test)
