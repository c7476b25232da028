# Expected to fail: though the inbox has been empty
"""A recipient that is short of disk for a moment takes all its held mail from the mailbox, and throws it away."""

import os
import time

from rig.disks import own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network()
    a, b, m = net.offices
    a.ready()
    b.ready()
    m.ready()
    b.restart(f'mailbox = "{m.name}"')
    own_disk(b, 250 if CONTROL else 148)
    b.greet(a)
    b.stop()
    ids = [a.send(b, os.urandom(MIB)) for _ in range(30)]
    need(within(lambda: all(a.state(it) == "held" for it in ids), 40, 0.5), f"{a.fates(ids)}")
    a.stop()
    b.start()
    time.sleep(10)  # The reader starts a little after the office.
    got = b.take(len(ids), 30)
    left = m.get("/v1/status")["store"]["outbox_bytes"] // MIB
    print(
        "read", len(got), "; downloaded MiB", b.metric("received_bytes_total") // MIB, "; MiB left at the mailbox", left
    )
    if len(got) < len(ids):
        return (
            f"{len(got)} of {len(ids)} held messages arrived, though the inbox has been empty for 30 s; the "
            f"mailbox has {left} MiB of the rest"
        )


run(test)
