"""A held file is cancelled, so it may yet arrive. The same `send` is repeated during a read error of the sender's
`bodies`, which hides its labels. It must not send it again, and exit 5 (P3, P73, P75, P125).

--control: no read error.
"""

import os

from rig.disks import bad_sector
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def test():
    net = Network(offices=3, relays=48)
    (a, b, box), path = net.offices, net.home / "file"
    b.use_mailbox(box, a)
    path.write_bytes(os.urandom(10 * MIB))
    send = ["send", "--to", b.name, "--channel", "c", "--wait", "--timeout", "1", path]
    a.await_state(id := a.cli(*send).out, "held")
    need(a.json("DELETE", f"/v1/messages/{id}")["state"] == "overdue", "it is not overdue")
    a.stop()
    env, flag = bad_sector(a, 0)
    a.start(**env, BAD_DISK="1")
    if not CONTROL:
        flag.touch()
    code = a.cli(*send, show=True).returncode
    flag.unlink(missing_ok=True)
    if (code, count := len(a.get("/v1/messages?channel=c")["messages"])) != (5, 1):
        return f"`send` exits {code}, and the file is {count} messages"


run(test)
