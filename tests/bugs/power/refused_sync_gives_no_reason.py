"""A recipient's disk refuses writes and syncs for lack of room, and it then hears that mail of its own was collected.
A sender must read `recipient_full` (P27). --control: it has no mail out.
"""

import os
from pathlib import Path

from rig.disks import faulty
from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    a, b = Network(offices=2, relays=48).offices
    quota = Path(f"{b.dir}.quota")
    b.stop()
    b.start(**faulty(b.data, kind="enospc", **{"while": quota}))
    b.greet(a)
    for _ in range(0 if CONTROL else 2):
        b.await_state(b.send(a, b"own mail"), "delivered")
    quota.touch()
    if first := a.inbox()[:1]:
        a.collect(first[0]["id"])
        until(lambda: b.get("/v1/status")["store"]["write_error"], 120, "no write failed")
    id = a.send(b, os.urandom(5000))
    until(lambda: a.fate(id)[1] in ("recipient_full", "recipient_unreachable"), 120, "it gives no reason")
    if not within(lambda: a.fate(id)[1] == "recipient_full", 30):
        return f"a recipient has no room, and its sender reads {a.fate(id)}"


run(test)
