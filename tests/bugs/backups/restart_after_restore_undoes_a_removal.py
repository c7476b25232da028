"""docs/page.md: a letter is in the inbox "until it is removed". A restore puts back only its backup's removals.

Trigger: a restored office has not yet reached its relays. A letter is removed, and the office is restarted. The letter
must stay removed. --control: there is no restore.
"""

import shutil
from signal import SIGSTOP

from rig import mail
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48)
    a, b = net.offices
    net.ready()
    mail.deliver(a, b, b"a letter that must not be kept")
    must("backup", "--dir", b.dir, "--out", net.home / "backup")
    b.stop()
    if not CONTROL:
        shutil.rmtree(b.data)
        must("restore", "--dir", b.dir, net.home / "backup")
    net.signal_relays(SIGSTOP)
    b.start()
    (item,) = mail.items(b, "inbox")
    b.json("PATCH", "/v1/mail", {"ids": [item["id"]], "removed": True})
    b.restart()
    if mail.items(b, "inbox"):
        return "the letter that was removed after the restore is back in the inbox"


run(test)
