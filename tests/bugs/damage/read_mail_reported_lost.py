"""One read of a message gives a wrong bit, and later reads are sound. The reader gets the right bytes and collects
them, and the sender is told `lost_by_recipient`. Control: no bad read.
"""

import json
import os

from rig.disks import flip, written_by
from rig.mail import deliver
from rig.network import Network
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    body = os.urandom(600_000)
    message, at, _ = written_by(b, lambda: deliver(a, b, body))
    a.stop()
    if not CONTROL:
        flip(b, at + 300_000)
        need(b.call("GET", f"/v1/inbox/{message}")[0] == 500, "not damaged")
        flip(b, at + 300_000)
    line, _, got = b.call("GET", "/v1/inbox/bodies")[1].partition(b"\n")
    need(got == body and not json.loads(line)["damaged"], f"not read: {line}")
    b.json("DELETE", f"/v1/inbox/{message}")
    a.start()
    if not within(lambda: a.state(message) == "collected", 40):
        return f"it was read whole, unmarked, and collected; its sender says {a.fate(message)[1]}"


run(test)
