"""An office that has never sent a message rejects one, and is later restored from a fresh backup while its
correspondent is off. That must not warn that mail from it may be missing.

--control: it collects the message.
"""

import shutil

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, within


def test():
    net = Network(2, 48)
    (a, b), backup = net.offices, net.home / "backup"
    b.greet(a)
    a.await_state(id := a.send(b, b"a form"), "delivered")
    b.json("POST", "/v1/collect", {"ids": [id]} | ({} if CONTROL else {"rejected": "no"}))
    a.await_state(id, "collected" if CONTROL else "rejected")
    must("backup", "--dir", b.dir, "--out", backup)
    a.stop()
    b.stop()
    shutil.rmtree(b.data)
    must("restore", "--dir", b.dir, backup)
    b.start()
    b.ready()
    a.start()
    b.greet(a)
    if found := within(lambda: [it for it in a.get("/v1/status")["warnings"] if it["kind"] == "sender_replaced"], 5):
        return f"of an office that never sent mail, its correspondent warns `sender_replaced`: {found}"


run(test)
