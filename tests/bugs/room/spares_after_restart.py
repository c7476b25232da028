"""One of four members has `spares_give_way = false`, so no spare may be erased (docs/members.md). That member is
stopped, and another restarts.

--control: no other member restarts.
"""

import os
import time

from rig.group import Group
from rig.office import MIB
from rig.verdict import CONTROL, run, say, until


def test():
    net = Group(members=4)
    net.down()
    idle, hub, strict = net.offices[1], net.members[1], net.members[-1]
    for member in net.members:
        member.configure("outbox_mb = 8", f"spares_give_way = {str(member is not strict).lower()}")
    net.start()

    def fill():
        for accepted in range(12):
            path = f"/v1/messages?to={idle}"
            status = until(
                lambda p=path: (s := hub.call("POST", p, os.urandom(MIB))[0]) in (202, 507) and s, 60, "no answer"
            )
            if status == 507:
                return accepted
            until(
                lambda: all(it["state"] == "delivered" for it in hub.get("/v1/messages")["messages"]), 60, "no delivery"
            )
        return 12

    say("at first", fill(), net.members[0].cli("member list").out)
    strict.stop()
    # A restart would wait for it while it has a vote.
    until(lambda: [row["role"] for row in net.listing()["members"]][3:] == ["learner"], 60, "it keeps its vote")
    if not CONTROL:
        hub.restart()
        hub.ready()
    time.sleep(12)
    if more := fill():
        return f"a full outbox took {more} MiB more; `spares_released`: {hub.said('spares_released')}"


run(test)
