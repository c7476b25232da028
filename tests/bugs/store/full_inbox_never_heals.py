# Expected to fail: is not fetched again
"""The first message of a full inbox is damaged. Its sender has a good copy, and never sends it."""

import os
import time

from rig.disks import flip, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.ready()
    b.ready()
    own_disk(b, 250 if CONTROL else 148)
    bodies = [os.urandom(MIB) for _ in range(16)]
    ids = [a.send(b, body) for body in bodies]

    def settled():
        return a.fate(ids[-1]) == (("delivered", None) if CONTROL else ("waiting", "recipient_full"))

    need(within(settled, 30), f"{a.fates(ids)}")
    print("before:", a.fates(ids))
    flip(b, 1000)
    got, end = [], time.monotonic() + 60
    while len(got) < len(ids) and time.monotonic() < end:
        got += b.read_as_documented()
        time.sleep(0.2)
    print(
        "read",
        len(got),
        "; the sender says",
        a.fates(ids),
        "; first entry damaged:",
        [it["damaged"] for it in b.inbox()[:1]],
    )
    if got != list(zip(ids, bodies, strict=True)):
        return (
            f"after 60 s with both offices online the reader has {len(got)} of {len(ids)}: the damaged message is "
            "not fetched again"
        )


run(test)
