"""A disk was once full, so `bodies` ends in a hole. A sector of the oldest message then cannot be read. It is never
taken for bad, so it is not fetched again, and the inbox cannot be listed. --control: the disk was never full.
"""

import os
import time

from rig.disks import bad_sector, fill, small_disk
from rig.mail import deliver
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def test():
    net = Network(3, 48)
    a, b, c = net.offices
    b.stop()
    small_disk(b, 600)
    env, flag = bad_sector(b, 0)
    b.start(**env)
    net.ready()
    ids = [deliver(sender, b, os.urandom(2000)) for sender in (a, c, c)]
    large = deliver(a, b, os.urandom(6 * MIB))
    CONTROL or fill(b, 1)
    need(b.collect(large) == 204, "not collected")
    time.sleep(5)
    for filler in b.data.glob("filler-*"):
        filler.unlink()
    flag.touch()
    got, end = [], time.monotonic() + 60
    while len(got) < len(ids) and time.monotonic() < end:
        got += b.read_as_documented()
        time.sleep(0.5)
    if len(got) < len(ids):
        return f"after 60 s the reader has {len(got)} of 3, and the list gives {b.call('GET', '/v1/inbox')[0]}"


run(test)
