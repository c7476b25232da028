"""A damaged message that nobody could read is collected. Its sender must see `lost_by_recipient` (P43, P22).

Trigger: the sender has restarted since, and has used over 64 queues, so the recipient has a watermark.
"""

import os

from rig.disks import flip
from rig.network import stopped_network
from rig.verdict import CONTROL, need, run, until


def test():
    net = stopped_network(offices=2)
    net.start()
    a, b = net.offices[0], net.offices[1]
    id = a.send(b, os.urandom(200_000), "&channel=reports")
    until(lambda: a.state(id) == "delivered", 30, "not delivered")
    a.stop()
    a.start()
    a.ready()
    for i in range(10 if CONTROL else 80):
        other = a.send(b, b"note", f"&channel=c{i}")
        until(lambda: b.inbox(f"?channel=c{i}&wait_s=1"), 30, "a note did not arrive")
        need(b.collect(other) == 204, "collect")
        until(lambda: a.state(other) == "collected", 30, "a note was not collected", 0.01)
    a.stop()  # The field office goes home.
    flip(b, 100_000)
    s, said = b.call("GET", f"/v1/inbox/{id}", timeout=30)
    need(s == 500 and b"corrupt" in said, f"the read gave {s}")
    need(b.inbox()[0]["damaged"], "not marked damaged")
    need(b.collect(id) == 204, "collect")
    a.start()
    m = until(
        lambda: (m := a.message(id)) and (m["state"] != "delivered" or m["reason"]) and m,
        60,
        "the sender heard nothing",
    )
    print("the sender sees", m["state"], m["reason"])
    if m["reason"] != "lost_by_recipient":
        return f"nobody could read {id}, and its sender says {m['state']!r} and has erased its copy"


run(test)
