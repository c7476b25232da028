"""An office whose standard error is a full pipe must go on moving mail. With --control the pipe has room."""

import fcntl
import json
import os
import time

from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, need, run, within


def crosses(sender, recipient):
    status, reply = sender.call("POST", f"/v1/messages?to={recipient.name}", b"probe")
    return status == 202 and within(lambda: json.loads(reply)["id"] in [entry["id"] for entry in recipient.inbox()], 30)


def test():
    net = Network(relays=72)
    a, b, _ = net.offices
    a.stop()
    reader, writer = os.pipe()
    size = fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)
    spawn(a.command("office"), stdout=writer, stderr=writer)
    net.ready()
    need(crosses(a, b), "no mail before the log stalls")
    os.read(reader, size)
    if not CONTROL:
        os.write(writer, b"\n" * size)  # As earlier lines would have filled it.
    for relay in net.relays[:30]:
        relay.kill()
    time.sleep(3)
    for relay in net.relays[:30]:
        relay.launch()
    b.wipe()
    b.ready()
    moved, health = [crosses(b, a), crosses(a, b), crosses(b, a)], a.call("GET", "/healthz")[0]
    if not all(moved):
        return f"with its log unread, mail stops {moved}, and /healthz gives {health}"


run(test)
