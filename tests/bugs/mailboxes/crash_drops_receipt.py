"""Promise: "Mail arrives in the recipient's next shift, and its sender hears of that in its own next"
(docs/mailboxes.md).

Trigger: the recipient collects a held note, and is killed 5 s later while it fetches a report. It starts again and
finishes its shift. --control: it is stopped, and not killed.
"""

import os
import time
from signal import SIGKILL, SIGTERM

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    b.use_mailbox(box, a)
    note = a.send(b, b"note")
    a.await_state(note, "held")
    report = a.send(b, os.urandom(4 * MIB), "&channel=reports")
    a.await_state(report, "held")
    a.stop()
    b.restart("downlink_kbit_s = 1000")
    need(b.take(1, 60), "the note did not come")
    time.sleep(5)
    b.stop(SIGTERM if CONTROL else SIGKILL)
    b.restart("downlink_kbit_s = 1000000")
    need(b.take(1, 60), "the report did not come")
    time.sleep(10)
    b.stop()
    a.start()
    a.await_state(report, "collected")
    if not within(lambda: a.state(note) == "collected", 15):
        return f"in its sender's next shift, a collected note reads {a.fate(note)}"


run(test)
