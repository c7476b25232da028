"""An office is cut off. Its standby copy takes over, sends on 70 channels, and is stopped when the office is back.
Mail that the recipient collected must not come a second time (P3, P194). No disk is lost, and nobody restarts.

--control: the copy takes over but sends nothing.
"""

import signal
import time

from rig.lines import Gate, twin_of
from rig.network import stopped_network
from rig.verdict import CONTROL, run, until, within


def test():
    net = stopped_network(offices=2)
    a, r = net.offices[0], net.offices[1]
    b = twin_of(net, a)
    line = Gate()
    line.open()
    a.configure(line.setting)
    net.start()
    b.start()
    until(lambda: b.get("/v1/status").get("standing_down"), 20, "the copy does not stand down")
    ids = [a.send(r, b"pay 100")]
    until(lambda: a.state(ids[0]) == "delivered", 60, "not delivered")
    r.signal(signal.SIGSTOP)  # So that the line fails between this message and its receipt.
    ids += [a.send(r, b"pay 200")]
    until(lambda: a.message(ids[1]).get("exposure"), 60, "not keyed", 0.01)
    time.sleep(0.5)
    line.shut()
    r.signal(signal.SIGCONT)
    until(lambda: len(r.inbox()) == 2, 10, "the recipient lacks them")
    r.collect(*ids)
    b.ready()
    for i in range(0 if CONTROL else 70):
        id = b.send(r, b"from the copy", f"&channel=d{i}")
        until(lambda: b.state(id) == "delivered", 60, "the copy's mail did not arrive")
        r.collect(id)
    time.sleep(3)
    line.open()
    b.stop()
    a.ready()
    within(lambda: r.inbox() or all(a.state(id) == "collected" for id in ids), 60, 0.3)
    time.sleep(2)
    again = [(e["id"], e["redelivered"]) for e in r.inbox()]
    print([a.fate(id) for id in ids])
    return again and f"collected mail is in the inbox again, as (id, redelivered): {again}"


run(test)
