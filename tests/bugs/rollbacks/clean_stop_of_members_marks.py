"""All members of an office are stopped with SIGTERM, as for an upgrade. Mail that is accepted only after that waits,
and must arrive unmarked; one that is cancelled must fail plainly (P38). The control is a plain office.
"""

import signal
import time

from rig.network import stopped_network
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = stopped_network(offices=2, members=1 if CONTROL else 3)
    net.start()
    hub, a = net.members, net.offices[1]
    first = a.send(hub[0], b"first")
    need(within(lambda: hub[0].inbox(), 30) and hub[0].collect(first) == 204, "no first message")
    until(lambda: a.state(first) == "collected", 30, "not collected")
    for m in hub:
        m.signal(signal.SIGTERM)
    for m in hub:
        m.stop()
    a.send(hub[0], b"kept")
    cancelled = a.send(hub[0], b"cancelled")
    time.sleep(2)
    need(a.call("DELETE", f"/v1/messages/{cancelled}")[0] == 200, "cancel")
    for m in hub:
        m.launch()
    entry = until(lambda: hub[0].inbox(), 60, "it did not arrive")[0]
    end = until(lambda: (m := a.message(cancelled))["state"] == "failed" and m, 30, "it did not fail")
    print("redelivered:", entry["redelivered"], "maybe_delivered:", end.get("maybe_delivered", False))
    if entry["redelivered"] or end.get("maybe_delivered"):
        return (
            "mail that was first accepted after the office's clean stop is marked as if it may have been shown before"
        )


run(test)
