"""A whole disk is away for a while, and only the kernel's copy of one block can be read. No mail may count as damaged.

--control: the disk stays.
"""

import os

from rig.disks import bad_sector
from rig.network import Network
from rig.verdict import CONTROL, need, run, within


def test():
    a, b = Network(2, 48).offices
    ids = [a.send(b, os.urandom(20000)) for _ in range(2)]
    a.await_state(ids[-1], "delivered")
    a.stop()
    b.stop()
    env, is_away = bad_sector(b, 0)
    b.start(**env, BAD_DISK="1")
    CONTROL or is_away.touch()

    def read():
        return b.call("GET", f"/v1/inbox/{ids[-1]}")

    need(read()[0] == (200 if CONTROL else 500), "the disk is not as it should be")
    if within(lambda: b'"corrupt"' in read()[1], 14, 0.5):
        return "a sound message is called corrupt"
    is_away.unlink(missing_ok=True)
    need(read()[0] == 200, "it cannot be read once the disk is back")


run(test)
