"""A power cut tears the one block of `redo` that was being written, and mail that had got 202 is gone with no
sign (W11).

The office is killed at a sync of its log, for a send that was never answered. The only damage is to a 4 KiB block
that this unfinished write was changing: it reads as zeros. Every other file is as of its last sync. --control: that
block keeps its old bytes.
"""

import json
import os
import time

from rig.network import Network
from rig.power import Disk
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(offices=2)
    office, away = net.offices
    away.stop()
    lost, accepted = [], []
    for cut in range(6):
        office.stop()
        disk = Disk(office.dir)
        office.start(**disk.env(at=25 + cut, kind="kill", only=f"sync {office.dir}/data/redo"))
        for _ in range(200):
            status, reply = office.call("POST", f"/v1/messages?to={away.name}", os.urandom(500))
            if status != 202:
                break
            accepted.append(json.loads(reply)["id"])
            time.sleep(0.005)
        office.kill()

        def content(name, synced, written):
            old = synced.ljust(len(written), b"\0")
            changed = [at for at in range(0, len(written), 4096) if old[at : at + 4096] != written[at : at + 4096]]
            if name != "redo" or CONTROL or not changed:
                return synced
            return synced[: changed[0]] + bytes(4096) + synced[changed[0] + 4096 :]

        disk.cut(names=True, content=content)
        process = office.launch()
        within(lambda: process.poll() is not None or office.serves(), 20)
        if not office.serves():
            return print("it refuses to start, so the loss is not silent:", office.logged()[-200:])
        lost = [id for id in accepted if office.call("GET", f"/v1/messages/{id}")[0] == 404]
        print(f"after cut {cut + 1}: {len(lost)} of {len(accepted)} accepted messages give 404")
    need(accepted, "nothing was accepted")
    if lost:
        warnings = [it["kind"] for it in office.get("/v1/status")["warnings"]]
        return f"{len(lost)} accepted messages are gone after 6 power cuts, such as {lost[0]}; warnings: {warnings}"


run(test)
