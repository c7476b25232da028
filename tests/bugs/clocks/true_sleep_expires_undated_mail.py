"""A laptop accepts mail with a deadline of two hours while it has no link, so no relay dates it. It then sleeps for
three hours, which the relays bear out. The mail must not leave.

--control: it sleeps for one hour, and the mail must arrive.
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
    hours = 1 if CONTROL else 3
    net.go_on(hours * HOUR)
    laptop.signal(signal.SIGCONT)
    time.sleep(5)
    net.signal_relays(signal.SIGCONT)
    until(lambda: laptop.state(id) in ("delivered", "failed"), 120, "the note does not settle")
    if laptop.state(id) != ("delivered" if CONTROL else "failed"):
        return f"after a sleep of {hours} hours, mail with a deadline of two reads {laptop.fate(id)}"


run(test)
