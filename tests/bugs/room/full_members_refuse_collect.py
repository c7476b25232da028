"""Another program fills every member's disk to its last byte. The documented cure, collecting the inbox, must work.

--control: it leaves 8 MiB.
"""

import os
import time

from rig.disks import fill, small_disk
from rig.group import Group
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group()
    hub, sender = net.offices
    net.ready()
    for member in net.members:
        member.stop()
        small_disk(member, 600)
    for member in net.members:
        member.launch()
    net.healthy()
    ids = sender.batch(hub, [({"Channel": "reports"}, os.urandom(3000)) for _ in range(1500)])
    until(lambda: sender.state(ids[-1]) == "delivered", 90, "not delivered")
    time.sleep(8)
    for member in net.members:
        fill(member, leave_mib=8 if CONTROL else 0)
    for count, message in enumerate(ids):

        def collect():
            return hub.call("DELETE", f"/v1/inbox/{message}")

        if not within(lambda: collect()[0] == 204, 40, 1):
            return f"after {count} of {len(ids)}, collecting gives {collect()} for 40 s"


run(test)
