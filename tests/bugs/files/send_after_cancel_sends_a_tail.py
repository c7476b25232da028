"""A large file is cancelled while its start is with the mailbox, and the same `send` is given again. If that
exits 0, the file must arrive (P73, P75).

--control: `send` is repeated only after the recipient's shift.
"""

import os

from rig.files import has_whole, outbox_mib
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=3, relays=48)
    (a, b, box), path = net.offices, net.home / "file"
    b.use_mailbox(box, a)
    a.restart("uplink_kbit_s = 20000")
    a.ready()
    path.write_bytes(os.urandom(32 * MIB))
    send = ["send", "--to", b.name, "--channel", "c", path]
    id = a.cli(*send, "--wait", "--timeout", "1").out
    until(lambda: outbox_mib(box) >= 4, 60, "nothing is held")
    need(a.cli("cancel", id, show=True).returncode in (0, 5), "it is not cancelled")
    a.restart("uplink_kbit_s = 1000000")
    a.ready()
    if CONTROL:
        b.start()
        until(lambda: not a.get("/v1/messages?state=overdue")["messages"], 90, "the cancel does not settle")
    again = until(lambda: (it := a.cli(*send, show=True)).returncode == 0 and it, 10, "it is not accepted")
    if not CONTROL:
        until(lambda: not a.get("/v1/messages?state=waiting")["messages"], 60, "the rest is not held")
        b.start()
    within(lambda: a.state(again.out) in ("delivered", "failed"), 90)
    if len(b.inbox()) != 1 or not has_whole(b, again.out, path.read_bytes()):
        return f"`send` exited 0 for a file that ends {a.fate(again.out)}, and the inbox has {b.inbox()}"


run(test)
