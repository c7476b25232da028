"""A power cut also zeroes a block of `redo` that had been synced, five messages before its end.

--control: it damages nothing.
"""

import os

from rig.network import Network
from rig.power import Disk
from rig.verdict import CONTROL, run, until


def test():
    net = Network(offices=2)
    office, away = net.offices
    away.stop()
    office.stop()
    disk = Disk(office.dir)
    office.start(**disk.env())
    office.ready()
    accepted = [office.send(away, os.urandom(500)) for _ in range(5)]
    before = (office.data / "redo").read_bytes()
    accepted += [office.send(away, os.urandom(500)) for _ in range(5)]
    office.kill()

    def content(name, synced, _):
        if name != "redo" or CONTROL:
            return synced
        at = next(at for at in range(0, len(synced), 4096) if before[at : at + 4096] != synced[at : at + 4096])
        return synced[:at] + bytes(4096) + synced[at + 4096 :]

    disk.cut(names=True, content=content)
    office.launch()
    until(lambda: office.is_dead() or office.serves(), 60, "it neither starts nor refuses to")
    if office.is_dead() or any(it["kind"].startswith("outbox_") for it in office.get("/v1/status")["warnings"]):
        return None
    if lost := [id for id in accepted if office.call("GET", f"/v1/messages/{id}")[0] == 404]:
        return f"{len(lost)} accepted messages give 404, and the office started with no warning"


run(test)
