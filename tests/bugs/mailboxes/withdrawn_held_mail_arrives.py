# Expected to fail: arrived, though withdrawn
"""Held mail is cancelled, or passes its deadline, long before its recipient returns. It arrives all the same."""

import time

from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network()
    a, b, m = net.offices
    a.ready()
    b.ready()
    m.ready()
    b.restart(f'mailbox = "{m.name}"')
    b.greet(a)
    b.stop()
    sent = {}
    for priority in ("urgent", "normal", "bulk"):
        sent[priority, "cancel"] = a.send(b, b"go to the bridge", f"&priority={priority}&channel=one")
        sent[priority, "deadline"] = a.send(b, b"go to the ford", f"&priority={priority}&channel=two&deadline_s=20")
    until(lambda: all(a.state(i) == "held" for i in sent.values()), 19, "not held")
    for (_, how), i in sent.items():
        need(how != "cancel" or a.call("DELETE", f"/v1/messages/{i}")[0] == 200, "cancel")
    until(lambda: all(a.state(i) in ("overdue", "failed") for i in sent.values()), 40, "not withdrawn")
    time.sleep(10)
    if not CONTROL:  # Its shift ends. In the control it stays on.
        a.stop()
    b.start()
    got = {i for i, _ in b.take(len(sent), 12)}
    if arrived := [key for key, i in sent.items() if i in got]:
        return (
            f"{len(arrived)} of {len(sent)} arrived, though withdrawn 10 s or more before the recipient came on: "
            f"{arrived}"
        )


run(test)
