"""All members lose power, which tears the one block of data/group that each was writing. Accepted mail must
still be there (P105, P124).

Syncs take 20 ms. The members are stopped at one instant. The only damage is to the 4 KiB block of the log that an
unfinished write was changing: it reads as zeros. Every other byte is as of its last sync. --control: that block
keeps its old bytes.
"""

import json
import os
import signal
import threading
import time

from rig.network import Network
from rig.power import Disk
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2, relays=48, members=3)
    hub, away = net.offices
    members, accepted = hub.members, []
    away.stop()
    for it in members:
        it.stop()
    disks = [Disk(it.dir) for it in members]

    def start():
        for it, disk in zip(members, disks, strict=True):
            it.launch(**disk.env(slow_ms=20))
        until(lambda: all(it.serves() for it in members), 60, "the members do not serve: " + hub.logged()[-300:])
        time.sleep(1)
        hub.ready()

    def notes(member, pause):
        time.sleep(pause)
        while (reply := member.call("POST", f"/v1/messages?to={away.name}", os.urandom(200)))[0]:
            if reply[0] == 202:
                accepted.append(json.loads(reply[1])["id"])

    start()
    for cut in range(10):
        senders = [threading.Thread(target=notes, args=(members[i % 3], i * 0.017)) for i in range(6)]
        for it in senders:
            it.start()
        time.sleep(1.5)
        for it in members:
            it.signal(signal.SIGKILL)
        for it in members:
            it.kill()
        for it in senders:
            it.join()
        torn = []

        def content(name, synced, written):
            old = synced.ljust(len(written), b"\0")
            changed = [at for at in range(0, len(written), 4096) if old[at : at + 4096] != written[at : at + 4096]]
            if not name.endswith(".log") or CONTROL or not changed or not synced:
                return synced
            torn.append(name)
            return synced[: changed[0]] + bytes(4096) + synced[changed[0] + 4096 :]

        for disk in disks:
            disk.cut(names=True, content=content)
        start()
        lost = [id for id in accepted if hub.call("GET", f"/v1/messages/{id}")[0] == 404]
        print(
            f"cut {cut + 1} tore {len(torn)} blocks: {len(lost)} of {len(accepted)} accepted messages give 404",
            flush=True,
        )
        if lost:
            warnings = [it["kind"] for member in members for it in member.get("/v1/status")["warnings"]]
            return f"{len(lost)} accepted messages are gone, such as {lost[0]}; warnings: {warnings}"
    need(accepted, "nothing was accepted")


run(test)
