"""A page of an index of keys goes bad on a disk that is over half full of mail. A start must still mend it.

--control: it stays sound.
"""

import os

from rig.disks import free_mib, lose_parity, root_page, small_disk, zero_database
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until


def test():
    a, away = Network(2, 48).offices
    # In the inbox, since queued mail would have the rest of the disk set aside for its keys.
    for _ in range(18):
        away.await_state(away.send(a, os.urandom(4 * MIB)), "delivered")
    away.stop()
    a.stop()
    lose_parity(a)
    small_disk(a, 128)
    need(free_mib(a) < 64, "the disk is not half full")
    at = root_page(a, "keys_by_prefix")
    CONTROL or zero_database(a, at, 512)
    a.launch()
    until(lambda: a.serves() or a.is_dead(), 60, "it neither serves nor exits")
    if not a.try_send(away, b"under a key"):
        return f"with {free_mib(a)} MiB of 128 free, it takes no keyed send: {a.last_words()}"


run(test)
