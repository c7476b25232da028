"""A recipient collects held mail. Snapshots roll it and its mailbox back, and all the relays lose what they knew
of it, as those do that are replaced.

--control: the relays keep their files.
"""

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network()
    a, b, mailbox = net.offices
    b.use_mailbox(mailbox, a)
    a.await_state(a.send(b, b"pay once"), "held")
    a.stop()
    mailbox.stop()
    copies = {office: snapshot(office) for office in (mailbox, b)}
    for office in copies:
        office.start()
    need(b.take(1, 90), "it did not arrive")
    for office, copy in copies.items():
        office.stop()
        roll_back(office, copy)
    for relay in net.relays:
        relay.kill()
        if not CONTROL:
            (relay.dir / "starts").unlink(missing_ok=True)
        relay.launch()
    for office in copies:
        office.start()
    b.ready()
    if any(not entry["redelivered"] for entry in within(b.inbox, 30)):
        return "a collected message was shown again with no `redelivered`"


run(test)
