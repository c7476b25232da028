# Expected to fail: held mail comes only once its sender is on
"""Promise: held mail "arrives in the recipient's next shift", though its sender is off (docs/mailboxes.md).

Trigger: the stopped recipient's data is copied to a new disk, with `cp -a`. --control: it is not.
"""

from rig.disks import small_disk
from rig.network import Network
from rig.verdict import CONTROL, run, say, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    b.use_mailbox(box, a)
    a.await_state(a.send(b, b"note"), "held")
    a.stop()
    if not CONTROL:
        small_disk(b, 600)
    b.start()
    b.ready()
    if not within(b.inbox, 30):
        say("parcels at the mailbox:", box.get("/v1/status")["store"]["outbox_messages"])
        a.start()
        return "held mail comes only once its sender is on" if within(b.inbox, 60) else "held mail never comes"


run(test)
