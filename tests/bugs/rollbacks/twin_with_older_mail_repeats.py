"""An office has queued mail from its last start and from this one. It is copied as it runs, and then cut off. The copy
takes over, delivers both, sends on 70 channels, and is stopped when the office is back. The copy never restarts.

--control: both messages are of this start.
"""

import os
import signal
import time

from rig.lines import Gate, twin_of
from rig.network import stopped_network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net = stopped_network(offices=2)
    a, r = net.offices
    line = Gate()
    line.open()
    a.configure(line.setting)
    net.start()
    r.greet(a)
    r.stop()

    def send_report():
        return a.send(r, os.urandom(8 * MIB), "&priority=bulk")

    report = CONTROL or send_report()
    a.restart()
    a.ready()
    report = send_report() if CONTROL else report
    time.sleep(5)
    pay = a.send(r, b"pay once", "&channel=pay")
    a.signal(signal.SIGSTOP)
    b = twin_of(net, a)
    a.signal(signal.SIGCONT)
    settings = b.dir / "settings.toml"
    settings.write_text(settings.read_text().replace(line.setting, ""))
    line.shut()
    b.start()
    b.ready()
    r.start()
    need([id for id, _ in r.take(2, 60)] == [pay, report], "they came in another order")
    for i in range(70):
        id = b.send(r, b"from the copy", f"&channel=d{i}")
        until(lambda: b.state(id) == "delivered", 60, "the copy's mail did not arrive")
        r.collect(id)
    time.sleep(3)
    b.stop()
    line.open()
    a.ready()
    within(lambda: r.inbox() or a.state(pay) == "collected", 60, 0.3)
    time.sleep(2)
    again = [(entry["id"], entry["redelivered"]) for entry in r.inbox()]
    say(a.fate(pay), a.fate(report))
    return again and f"collected mail is in the inbox again, as (id, redelivered): {again}"


run(test)
