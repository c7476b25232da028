# Expected to fail: the revoked token reads
"""A snapshot undoes a revocation, and the office starts once its relays have forgotten it, as after days of churn.

--control: they remember it.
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
    hub.stop()
    old = snapshot(hub)
    net.start()
    must("token", "revoke", "--dir", hub.dir, "laptop")
    net.down()
    roll_back(hub, old)
    for mark in hub.dir.glob("revocations/[0-9a-f]*"):
        mark.unlink()
    for relay in [] if CONTROL else net.relays:
        (relay.dir / "starts").unlink(missing_ok=True)
    net.start()
    path = "/v1/inbox/" + deliver(field, hub, b"sent after the revocation")
    if (got := thief.call("GET", path))[0] != 401:
        return f"the revoked token reads {got}"


run(test)
