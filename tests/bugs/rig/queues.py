"""An office that queues all the mail that its disk takes."""

import os

from .disks import own_disk
from .network import Network
from .office import MIB
from .verdict import need, until, within


def fill_queue_and_deliver(loses_relays):
    """8 of 48 relays are lost "before" or "after" the mail is accepted, or never."""
    net = Network(2, 48)
    a, b = net.offices
    net.ready()
    b.stop()
    for relay in net.relays[::6] if loses_relays == "before" else []:
        relay.kill()
    own_disk(a, 400)
    ids = []
    while id := a.try_send(b, os.urandom(8 * MIB)):
        ids.append(id)
    need(ids, "nothing was accepted")
    for relay in net.relays[::6] if loses_relays == "after" else []:
        relay.kill()
    until(lambda: a.get("/v1/status")["links_up"] == (40 if loses_relays else 48), 60, "the links did not follow")
    b.start()

    def is_stuck():
        return ("waiting", "disk_full") in a.fates(ids)

    def has_arrived():
        return all(a.state(id) == "delivered" for id in ids)

    need(within(lambda: has_arrived() or is_stuck(), 400, 1), "the mail neither arrives nor stops")
    if not within(has_arrived, 30, 1):
        return f"accepted mail cannot leave: {a.fates(ids)}"
