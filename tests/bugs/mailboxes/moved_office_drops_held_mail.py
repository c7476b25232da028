"""docs/mailboxes.md: an office that is restored or moved drops its held mail, warns `held_mail_dropped`, and gets that
mail once its sender is on.

Trigger: the stopped recipient's data is copied to a new disk, with `cp -a`. --control: it is not.
"""

from rig.disks import small_disk
from rig.network import Network
from rig.verdict import CONTROL, run, within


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
    if not CONTROL:
        if not within(lambda: "held_mail_dropped" in b.logged(), 60):
            return "held mail is dropped, and no warning says so"
        a.start()
    if not within(b.inbox, 60):
        return "held mail never comes"
    if CONTROL and "held_mail_dropped" in b.logged():
        return "it warns of mail that has arrived"


run(test)
