# Expected to fail: held mail comes only once its sender is on
"""Promise: held mail "arrives in the recipient's next shift", though its sender is off (docs/mailboxes.md).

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
    if not within(b.inbox, 30):
        a.start()
        return "held mail comes only once its sender is on" if within(b.inbox, 60) else "held mail never comes"


run(test)
