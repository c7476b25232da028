# Expected to fail: until it has a link
"""docs/promises.md, the fault model: a snapshot of the whole disk undoes a revocation, and the office has no link.

Once the relays answer, the token must be suspended. --control: the snapshot is taken after the revocation.
"""

from signal import SIGCONT, SIGSTOP

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    hub, field = net.offices
    thief = hub.scoped("laptop", "--can", "read")
    if CONTROL:
        must("token", "revoke", "--dir", hub.dir, "laptop")
    hub.stop()
    old = snapshot(hub)
    hub.start()
    hub.greet(field)
    if not CONTROL:
        must("token", "revoke", "--dir", hub.dir, "laptop")
    hub.stop()
    roll_back(hub, old)
    for mark in hub.dir.glob("revocations/[0-9a-f]*"):
        mark.unlink()
    net.signal_relays(SIGSTOP)
    hub.start()
    offline = thief.call("GET", "/v1/inbox")[0]
    net.signal_relays(SIGCONT)
    until(lambda: thief.call("GET", "/v1/inbox")[0] == 401, 90, "the relays' word suspends nothing")
    if offline != 401:
        return f"the revoked token gets {offline} at the office until it has a link"


run(test)
