"""Another program fills the disk to its last byte. The documented cure, collecting the inbox, then gets 507 itself."""

import os
import time

from rig.disks import fill, own_disk
from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.ready()
    b.ready()
    own_disk(b, 580)
    ids = a.batch(b, [({"Channel": "reports"}, os.urandom(30000)) for _ in range(1500)])
    until(lambda: a.state(ids[-1]) == "delivered", 90, "not delivered")
    time.sleep(1)
    fill(b, leave_mib=8 if CONTROL else 0)
    for count, message in enumerate(ids):

        def collect():
            return b.call("DELETE", f"/v1/inbox/{message}")

        if not within(lambda: collect()[0] == 204, 20, 1):
            return f"after {count} of {len(ids)}, collecting gives {collect()} for 20 s"


run(test)
