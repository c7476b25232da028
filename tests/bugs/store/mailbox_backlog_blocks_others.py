# Expected to fail: have arrived after two shifts each
"""An office leaves its mailbox's own mail uncollected. Then it gets nobody else's held mail, though it has room for
that.

With --at-mailbox, it is the mailbox that leaves a sender's mail uncollected, and that sender's mail for others
stops.
"""

import os
import sys

from rig.disks import free_mib, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(offices=4)
    a, b, m, other = net.offices
    net.ready()
    b.restart(f'mailbox = "{m.name}"')
    full, writer = (m, a) if "--at-mailbox" in sys.argv else (b, m)
    writer = other if CONTROL else writer  # The control has the same backlog, from an office that has no part in this.
    own_disk(full, 188)
    b.greet(a)
    backlog = [writer.send(full, os.urandom(MIB), "&channel=archive") for _ in range(36)]
    need(within(lambda: writer.fate(backlog[-1]) == ("waiting", "recipient_full"), 40), f"{writer.fates(backlog)}")
    print("backlog:", writer.fates(backlog), "; free MiB", free_mib(full))
    b.stop()
    ids, got = [a.send(b, os.urandom(MIB), "&channel=orders") for _ in range(8)], []
    for shift in range(2):
        within(lambda: all(a.state(it) != "waiting" for it in ids[len(got) :]), 15)
        said = a.fates(ids)
        a.stop()
        b.start()
        if within(lambda: len(b.inbox("?channel=orders")) == len(ids), 15):
            return None
        got = b.inbox("?channel=orders")
        print("shift", shift, ": the sender says", said, "and the recipient has", len(got))
        b.stop()
        a.start()
    return (
        f"{len(got)} of {len(ids)} have arrived after two shifts each, with {free_mib(full)} MiB free; their "
        f"sender says {said}"
    )


run(test)
