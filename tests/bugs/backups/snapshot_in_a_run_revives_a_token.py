"""A running office's disk has a snapshot taken. A token is revoked, and the disk goes back, with no start and no mail
in between. The relays must show that. --control: the office restarts in between.
"""

from signal import SIGCONT, SIGSTOP

from rig.disks import roll_back, snapshot
from rig.mail import deliver
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(2, 48)
    hub, field = net.offices
    thief = hub.scoped("laptop", "--can", "read")
    net.ready()
    hub.signal(SIGSTOP)
    old = snapshot(hub)
    hub.signal(SIGCONT)
    if CONTROL:
        hub.restart()
    files = [relay.dir / "starts" for relay in net.relays]
    until(lambda: all(file.exists() for file in files), 90, "a relay has heard of no start")
    before = {file: file.read_bytes() for file in files}
    must("token", "revoke", "--dir", hub.dir, "laptop")
    within(lambda: all(file.read_bytes() != then for file, then in before.items()), 90)
    hub.kill()
    roll_back(hub, old)
    for mark in hub.dir.glob("revocations/[0-9a-f]*"):
        mark.unlink()
    net.start()
    path = "/v1/inbox/" + deliver(field, hub, b"sent after the revocation")
    if (got := thief.call("GET", path))[0] != 401:
        return f"the revoked token reads {got}"


run(test)
