"""The first piece of a large file fails, and the others arrive. A cancel of the file must free their spares (P32), and
the same `send` must then begin afresh, and not finish a file that has none (P30).

--control: the recipient discards them.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2, relays=48)
    (a, b), path = net.offices, net.home / "file"
    b.stop()
    path.write_bytes(os.urandom(12 * MIB))
    send = ["send", "--to", b.name, "--wait", path]
    id = a.cli(*send, "--timeout", "1").out
    a.json("DELETE", f"/v1/messages/{a.get('/v1/messages')['messages'][0]['id']}")
    b.start()
    until(lambda: a.state(id) == "failed" and a.message(id)["pieces"]["arrived"] == 2, 60, "it has not failed")
    need((b.cli("recv", "--discard", id) if CONTROL else a.cli("cancel", id)).returncode == 0, "it is not given up")
    if not within(lambda: a.get("/v1/status")["store"]["outbox_bytes"] == 0, 10):
        return "the spares of a file that lacks its first piece outlast a cancel"
    if (codes := [a.cli(*send, show=True).returncode for _ in range(2)]) != [1, 0]:
        return f"the same `send` exits {codes}"


run(test)
