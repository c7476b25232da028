# Expected to fail: mail with a deadline of two hours reads
"""A laptop with no link sleeps for three hours, and counts none of that. It accepts a note with a deadline of two
hours, and then adds three hours to a short sleep. The relays bear the sum out, and cannot show which sleep was the long
one. `true_sleep_expires_undated_mail.py` has the history that looks the same, in which the note must not leave. A
resume adds the same to the wall clock as to the time since boot, so both are wrong here.

--control: both sleeps are measured rightly.
"""

import time
from signal import SIGCONT, SIGSTOP

from rig.times import HOUR, World
from rig.verdict import CONTROL, run, until


def test():
    net = World(offices=2)
    laptop, hq = net.offices
    hq.greet(laptop)
    net.signal_relays(SIGSTOP)
    # Its links have then ended, so that no share waits in a socket.
    time.sleep(30)
    laptop.signal(SIGSTOP)
    net.go_on(3 * HOUR)
    net.add_uptime(laptop, 0 if CONTROL else -3 * HOUR)
    net.skew(laptop, 0 if CONTROL else -3 * HOUR)
    laptop.signal(SIGCONT)
    id = laptop.send(hq, b"a note", "&deadline_s=7200")
    net.add_uptime(laptop, 0 if CONTROL else 3 * HOUR)
    net.skew(laptop, 0)
    time.sleep(5)
    net.signal_relays(SIGCONT)
    until(lambda: laptop.state(id) in ("delivered", "failed"), 120, "the note does not settle")
    if laptop.state(id) != "delivered":
        return f"mail with a deadline of two hours reads {laptop.fate(id)}"


run(test)
