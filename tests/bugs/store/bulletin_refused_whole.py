# Expected to fail: the bulletin reaches nobody
"""A bulletin of 8 MiB is for 11 offices, which all collect, and its office has 250 MiB free. --control: 500."""

import os

from rig.disks import own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run


def test():
    a, *_ = Network(12, 48).offices
    own_disk(a, 500 if CONTROL else 250)
    status, answer = a.call("POST", "/v1/bulletins", os.urandom(8 * MIB))
    if status == 507:
        return f"the bulletin reaches nobody, with an empty outbox: {answer}"
    return status != 202 and f"it got {status}"


run(test)
