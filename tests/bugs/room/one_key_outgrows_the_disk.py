# Expected to fail: accepted mail waits as disk_full
"""An office with 200 MiB free accepts a message of 8 MiB. Then 11 of 48 relays are lost, which just leaves a safe plan,
with a key of over 20 times the message. The mail must arrive (P32).

--control: the office has 550 MiB free.
"""

import os

from rig.disks import own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(2, 48)
    a, b = net.offices
    net.ready()
    b.stop()
    # With less it would first wait for more relays.
    a.configure("memory_mb = 4000")
    own_disk(a, 550 if CONTROL else 200)
    id = a.insist(b, os.urandom(8 * MIB))
    for relay in net.relays[:44:4]:
        relay.kill()
    until(lambda: a.get("/v1/status").get("links_up") == 37, 60, "the links did not follow")
    b.start()
    until(lambda: {"delivered", "disk_full"} & set(a.fate(id)), 240, "the mail neither arrives nor stops")
    if not within(lambda: a.state(id) == "delivered", 20):
        return "accepted mail waits as disk_full"


run(test)
