"""A laptop accepts mail with a deadline of two hours while it has no link, so no relay dates it. Its hardware clock
then jumps three hours ahead during a short sleep.

--control: the sleep is measured rightly.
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
    id = laptop.send(hq, b"a note", "&deadline_s=7200")
    laptop.signal(signal.SIGSTOP)
    if not CONTROL:
        net.skew(laptop, 3 * HOUR)
        net.add_uptime(laptop, 3 * HOUR)
    laptop.signal(signal.SIGCONT)
    time.sleep(5)
    net.signal_relays(signal.SIGCONT)
    until(lambda: laptop.state(id) in ("delivered", "failed"), 120, "the note does not settle")
    if laptop.state(id) != "delivered":
        return f"mail with a deadline of two hours reads {laptop.fate(id)} within minutes"


run(test)
