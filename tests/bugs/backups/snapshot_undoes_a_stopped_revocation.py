# Expected to fail: the revoked token reads
"""A token is revoked at a stopped office, whose relays are all in reach. A snapshot undoes that before the next start.

--control: the office runs in between.
"""

from rig.disks import roll_back, snapshot
from rig.mail import deliver
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48)
    hub, field = net.offices
    thief = hub.scoped("laptop", "--can", "read")
    net.ready()
    hub.stop()
    old = snapshot(hub)
    must("token", "revoke", "--dir", hub.dir, "laptop")
    if CONTROL:
        hub.start()
        hub.greet(field)
        hub.stop()
    roll_back(hub, old)
    for mark in hub.dir.glob("revocations/[0-9a-f]*"):
        mark.unlink()
    net.start()
    path = "/v1/inbox/" + deliver(field, hub, b"sent after the revocation")
    if (got := thief.call("GET", path))[0] != 401:
        return f"the revoked token reads {got}"


run(test)
