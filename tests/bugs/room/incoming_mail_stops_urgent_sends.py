"""Promise: as a disk fills, incoming mail stops before new messages do (docs/store.md), so that an inbox cannot stop
an office from sending (journal/bugs/two-outboxes-block-each-other.md).

Trigger: plain use. An office with 200 MiB free queues 74 MiB for one that is off. A third sends it 40 MiB, which nobody
has collected yet. --control: the third sends nothing.
"""

import os

from rig.disks import free_mib, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(3, 120)
    net.ready()
    a, b, away = net.offices
    own_disk(b, 200)
    b.greet(a)
    away.stop()
    for _ in range(74):
        b.send(away, os.urandom(MIB))
    b.send(a, b"there is room for this", "&priority=urgent")
    if not CONTROL:
        ids = [a.send(b, os.urandom(MIB)) for _ in range(40)]
        at_rest = ("waiting", "recipient_full"), ("delivered", None)
        until(lambda: a.fate(ids[-1]) in at_rest, 60, "the mail neither arrived nor stopped")
    if within(lambda: b.call("POST", f"/v1/messages?to={a}&priority=urgent", b"help")[0] == 507, 4, 0.5):
        return f"an urgent note was refused with {free_mib(b)} MiB free, after {len(b.inbox())} MiB of mail had come"


run(test)
