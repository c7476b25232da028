"""A mailbox that held mail has filled stalls on a key when its offices come for that mail, and stays so."""

import os
import time

from rig.disks import free_mib, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(offices=6)
    a, m, *away = net.offices
    net.ready()
    m.restart("memory_mb = 256")
    for office in away:
        office.restart(f'mailbox = "{m.name}"', "downlink_kbit_s = 40000")
    own_disk(m, 400 if CONTROL else 64 + 8 * 8 + 14)
    for office in away:
        office.ready()
    time.sleep(3)
    for office in away:
        office.stop()
    ids = [a.send(office, os.urandom(8 * MIB)) for office in away * 2]
    need(within(lambda: all(a.state(it) == "held" for it in ids), 60, 0.5), f"{a.fates(ids)}")
    print("all held; free MiB at the mailbox:", free_mib(m))
    a.stop()
    for office in away:
        office.start()
    got = []
    within(lambda: got.extend(it for office in away for it in office.drain()) or len(got) == len(ids), 75, 1)
    store = m.get("/v1/status")["store"]
    print(
        "arrived",
        len(got),
        "; free MiB",
        free_mib(m),
        "; the mailbox holds",
        store["outbox_messages"],
        "parcels; write_error:",
        store["write_error"],
    )
    if len(got) < len(ids):
        return (
            f"{len(got)} of {len(ids)} held messages arrived in 75 s, and the mailbox has erased none of those that did"
        )


run(test)
