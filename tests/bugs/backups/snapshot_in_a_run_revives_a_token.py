# Expected to fail: the revoked token reads
"""A running office's disk has a snapshot taken. A token is revoked, mail is exchanged, and the disk goes back, with no
start in between. The relays remember only starts, so nothing shows it. --control: the office restarts in between.
"""

from signal import SIGCONT, SIGSTOP

from rig.disks import roll_back, snapshot
from rig.mail import deliver
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48)
    hub, field = net.offices
    thief = hub.scoped("laptop", "--can", "read")
    hub.greet(field)
    hub.signal(SIGSTOP)
    old = snapshot(hub)
    hub.signal(SIGCONT)
    if CONTROL:
        hub.restart()
    must("token", "revoke", "--dir", hub.dir, "laptop")
    field.greet(hub)
    hub.kill()
    roll_back(hub, old)
    for mark in hub.dir.glob("revocations/[0-9a-f]*"):
        mark.unlink()
    net.start()
    path = "/v1/inbox/" + deliver(field, hub, b"sent after the revocation")
    if (got := thief.call("GET", path))[0] != 401:
        return f"the revoked token reads {got}"


run(test)
