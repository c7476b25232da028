"""A bulletin of 8 MiB is for 11 offices, which all collect, and its office has 250 MiB free. --control: 500."""

import os

from rig.disks import own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, within


def test():
    a, *others = Network(12, 48).offices
    own_disk(a, 500 if CONTROL else 250)
    status, answer = a.call("POST", "/v1/bulletins", os.urandom(8 * MIB))
    if status == 507:
        return f"the bulletin reaches nobody, with an empty outbox: {answer}"
    left = set(others)
    if not within(lambda: left.difference_update([it for it in left if it.drain()]) or not left, 180, 0.5):
        return f"it got {status}, and {len(left)} offices lack it"


run(test)
