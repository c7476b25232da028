# Takes minutes.
"""Two of four members are away for a while, and come back with sound disks. The snapshots that they take overwrite
their files of bodies, because one body from before the office grew has not been adopted. Mail that only they held
is lost.

The disks are small, so that the log is purged after about 50 MiB and not 512. Large token records stand in for a
hub's traffic. --control: no byte of the old body is flipped, so all has been adopted.
"""

import collections
import json
import os
import signal
import time

from rig.disks import small_disk
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=10)
    hub, writer, *away = net.offices
    hub.ready()
    writer.ready()
    old = writer.send(hub, os.urandom(20000))
    until(lambda: writer.state(old) == "delivered", 30, "no first contact")
    for office in (*away, writer, hub):
        office.stop()
    small_disk(hub, 256)
    if not CONTROL:
        with open(hub.data / "bodies", "r+b") as bodies:
            content = bodies.read()
            at = len(content) - len(content.lstrip(b"\0")) + 1000
            bodies.seek(at)
            bodies.write(bytes([content[at] ^ 1]))
    hub.start()
    members = [hub]
    for n in (2, 3, 4):
        folder = net.home / f"member-{n}"
        must(
            "member",
            "add",
            "--dir",
            hub.dir,
            "--own-address",
            "127.0.0.1:7701",
            "--address",
            f"127.0.0.1:770{n}",
            "--api",
            f"127.0.0.1:780{n}",
            "--out",
            folder,
        )
        members.append(hub.at(folder, f"127.0.0.1:780{n}"))
        small_disk(members[-1], 256)
        members[-1].start()
    time.sleep(3)
    sent = {}
    for to in away:
        for member in members * 3:
            body = os.urandom(3000)
            sent[member.send(to, body)] = to, body
    print(must("member", "list", "--dir", hub.dir))

    for member in members[:1:-1]:
        member.signal(signal.SIGKILL)
    for member in members[:1:-1]:
        member.kill()
    time.sleep(4)
    record = json.dumps({"name": "filler", "can": ["read"], "channels": [f"{n:060}" for n in range(950)]}).encode()
    written, end = 0, time.monotonic() + 400
    while written < 90 << 20 and time.monotonic() < end:
        if hub.call("POST", "/v1/tokens", record)[0] == 200:
            written += len(record)
        hub.call("DELETE", "/v1/tokens/filler")
    need(written >= 90 << 20, f"only {written} bytes went through the log")
    time.sleep(11)
    for member in members[2:]:
        member.launch()
    until(lambda: all(member.serves() for member in members), 40, "the members did not come back")
    time.sleep(3)
    print(must("member", "list", "--dir", hub.dir))

    for office in away:
        office.start()
    within(lambda: all(hub.state(id) in ("delivered", "failed") for id in sent), 30, 1)
    print(collections.Counter((it.get("state"), it.get("reason")) for it in map(hub.message, sent)))
    lost = [id for id, (to, body) in sent.items() if to.call("GET", f"/v1/inbox/{id}")[1] != body]
    if lost:
        return (
            f"{len(lost)} of {len(sent)} accepted messages never arrived, though no disk was lost: "
            f"{hub.message(lost[0])}"
        )


run(test)
