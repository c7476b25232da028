"""docs/mailboxes.md: an office that is restored or moved drops its held mail, warns `held_mail_dropped`, and gets that
mail once its sender is on.

Trigger: the stopped recipient is restored from its newest backup. --control: it is not.
"""

import shutil

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    b.use_mailbox(box, a)
    b.start()
    b.ready()
    must("backup", "--dir", b.dir, "--out", net.home / "backup")
    b.stop()
    a.await_state(a.send(b, b"note"), "held")
    a.stop()
    if not CONTROL:
        shutil.rmtree(b.data)
        must("restore", "--dir", b.dir, net.home / "backup")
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
