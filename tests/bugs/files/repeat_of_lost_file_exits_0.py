"""`send --wait` of a large file times out. The file arrives, has no spares, and is lost with its recipient's disk. If
the same `send` then exits 0, the recipient must have the file (P73, P75).

--control: the disk is not lost.
"""

import os

from rig.files import has_whole
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2, relays=48)
    (a, b), path = net.offices, net.home / "file"
    b.stop()
    path.write_bytes(os.urandom(10 * MIB))
    send = ["send", "--to", b.name, "--wait", path]
    id = a.cli(*send, "--timeout", "1").out
    b.start()
    a.await_state(id, "delivered")
    need(a.call("DELETE", f"/v1/messages/{id}?erase_spare=true")[0] == 409, "the spares are not erased")
    if not CONTROL:
        b.wipe()
        until(lambda: a.fate(id) == ("delivered", "lost_by_recipient"), 90, "the loss is not reported")
    need(any(a.cli(*send, show=True).returncode == 0 for _ in range(2)), "it is not sent")
    if [has_whole(b, it["id"], path.read_bytes()) for it in b.inbox()] != [True]:
        return "`send` exited 0 for a file that its recipient has lost"


run(test)
