"""One of three members has `spares_give_way`, which must hold only if all have it. --control: all do, and it must
hold.
"""

import os

from rig.network import stopped_network
from rig.office import MIB
from rig.verdict import CONTROL, run, until


def test():
    net = stopped_network(offices=2, members=3)
    hub, idle = net.offices
    for member in net.members:
        member.configure("outbox_mb = 8", f"spares_give_way = {str(CONTROL or member is hub).lower()}")
    net.start()
    accepted = 0
    while accepted < 12:
        path = f"/v1/messages?to={idle}"
        status = until(lambda: (it := hub.call("POST", path, os.urandom(MIB))[0]) in (202, 507) and it, 60, "no answer")
        if status == 507:
            break
        accepted += 1
        until(lambda: all(it["state"] == "delivered" for it in hub.get("/v1/messages")["messages"]), 60, "no delivery")
    if (accepted == 12) != CONTROL:
        return f"an outbox of 8 MiB took {accepted} MiB that nobody has collected"


run(test)
