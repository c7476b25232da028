"""An office queues all the mail that its disk takes, while 8 of its 48 relays are down, so that keys are large.
Nothing is collected, and nothing else writes to the disk. All that was accepted must arrive (P32).

--control: all relays are up.
"""

import os

from rig.disks import own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(2, 48)
    a, b = net.offices
    net.ready()
    b.stop()
    for relay in [] if CONTROL else net.relays[::6]:
        relay.kill()
    own_disk(a, 400)
    ids = []
    while id := a.try_send(b, os.urandom(8 * MIB)):
        ids.append(id)
    need(len(ids) >= 2, "too little was accepted")
    b.start()

    def is_stuck():
        return ("waiting", "disk_full") in a.fates(ids)

    def has_arrived():
        return all(a.state(id) == "delivered" for id in ids)

    need(within(lambda: has_arrived() or is_stuck(), 400, 1), "the mail neither arrives nor stops")
    if not within(has_arrived, 30, 1):
        return f"accepted mail cannot leave: {a.fates(ids)}"


run(test)
