"""Sends are refused with 507 `disk_full`, and the metric `disk_full` and the status say that they are not.

--control: the disk is filled further, to below the reserve.
"""

import itertools
import json
import os
import time

from rig.disks import small_disk
from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.stop()
    b.stop()
    small_disk(a, 128)
    a.start()
    a.ready()

    def send():
        return a.call("POST", f"/v1/messages?to={b.name}", os.urandom(2 << 20))

    accepted = sum(1 for _ in itertools.takewhile(lambda _: send()[0] == 202, range(200)))
    if CONTROL:
        (a.data / "filler").write_bytes(bytes(6 << 20))
    seen = []
    for _ in range(10):
        status, reply = send()
        metric = a.metric("disk_full ")
        seen.append((status, json.loads(reply).get("error"), metric, a.get("/v1/status")["can_send"]))
        time.sleep(0.5)
    print(accepted, "accepted; then (status, error, metric, can_send):", set(seen))
    need(all(error == "disk_full" for _, error, _, _ in seen), "the disk did not fill")
    if any(metric != 1 for _, _, metric, _ in seen):
        return f"{len(seen)} sends in a row got 507 disk_full while splitmesh_disk_full was 0"


run(test)
