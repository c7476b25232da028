"""`send --wait` of a large file ends with exit 5 while a mailbox holds it, and it becomes overdue. The recipient may
have it, so the same command must not send it again (P3, P73).

--control: it is not overdue.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def test():
    net = Network(offices=3)
    a, b, box = net.offices
    b.use_mailbox(box, a)
    (path := net.home / "file").write_bytes(os.urandom(10 * MIB))
    send = ["send", "--to", b.name, "--wait", "--timeout", "1", path]
    a.await_state(id := a.cli(*send, timeout=200).out.split()[0], "held")
    need(CONTROL or a.json("DELETE", f"/v1/messages/{id}")["state"] == "overdue", "it is not overdue")
    before = len(a.get("/v1/messages")["messages"])
    need(a.cli(*send, timeout=200).returncode == 5, "the repeat did not wait")
    if len(a.get("/v1/messages")["messages"]) != before:
        return "a file that may have arrived was sent again"


run(test)
