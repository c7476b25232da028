"""A large file is cancelled when its first piece has been delivered. Nobody can collect that, so its spare must go
(P32, P150). Once the same `send` has succeeded, the file must outlast its recipient's disk, even after a cancel of its
first piece that comes too late (P30).

--control: nothing is cancelled.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2)
    (a, b), path = net.offices, net.home / "file"
    a.restart("uplink_kbit_s = 20000")
    path.write_bytes(os.urandom(40 * MIB))
    send = ["send", "--to", b.name, path, "--wait"]
    b.stop()
    id = a.cli(*send, "--timeout", "1", timeout=200).out.split()[0]
    first = a.get("/v1/messages")["messages"][0]["id"]
    b.start()
    until(lambda: a.state(first) == "delivered", 120, "no piece arrives")
    if not CONTROL:
        a.cli("cancel", id)
        if a.message(first)["content_type"]:
            return "the delivered pieces of a cancelled file are kept"
    a.restart("uplink_kbit_s = 1000000")
    until(lambda: not a.get("/v1/messages?state=overdue")["messages"], 120, "the cancel does not settle")
    need(any(a.cli(*send, timeout=200).returncode == 0 for _ in range(2)), "it is not sent again")
    kept = [it["id"] for it in a.get("/v1/messages?state=delivered")["messages"] if it["content_type"]]
    if not CONTROL:
        need(a.cli("cancel", kept[-10:][0]).returncode == 1, "the cancel was not too late")
    b.wipe()
    if not within(lambda: b.call("GET", f"/v1/files/{kept[-1]}?check_only=true")[0] == 204, 120, 1):
        return "a delivered file is lost with the recipient's disk"


run(test)
