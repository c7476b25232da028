"""A sender whose disk has no room for the keys of its queued mail stalls on one, and then delivers nothing, not even
the mail that it has keyed. Nothing is collected, so its spares must give way.
"""

import os
import signal

from rig.disks import fill, free_mib, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, within


def test():
    net = Network(offices=5)
    a, *others = net.offices
    net.ready()
    for office in others:
        office.restart("downlink_kbit_s = 40000")
    a.restart("spares_give_way = true")
    own_disk(a, 400)
    a.stop()
    net.signal_relays(signal.SIGSTOP)  # The link is down while mail is accepted.
    try:
        a.start()
        ids = [a.send(office, os.urandom(8 * MIB)) for office in others * 2]
        if not CONTROL:
            fill(a, 67)
    finally:
        net.signal_relays(signal.SIGCONT)
    print(len(ids), "accepted; free MiB", free_mib(a))
    if not within(lambda: all(a.state(it) == "delivered" for it in ids), 60, 1):
        error, arrived = a.get("/v1/status")["store"]["write_error"], sum(len(office.inbox()) for office in others)
        return (
            f"after 60 s {arrived} of {len(ids)} have arrived; the sender has {free_mib(a)} MiB free, says "
            f"{a.fates(ids)}, and {error!r}"
        )


run(test)
