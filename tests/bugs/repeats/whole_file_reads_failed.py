"""A piece arrives, unknown to its sender, which gives it up. The same `send` sends it again. That second try fails,
while the rest arrives. The recipient saves the file, so it must not read `failed` (P23, P75, P83).

--control: the second try does not fail.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=3, relays=48)
    (a, b, box), path, out = net.offices, net.home / "file", net.home / "out"
    b.use_mailbox(box, a)
    a.restart("uplink_kbit_s = 20000")
    a.ready()
    path.write_bytes(os.urandom(32 * MIB))
    send = ["send", "--to", b.name, "--channel", "c", "--wait", path]

    def pieces():
        return a.get("/v1/messages?channel=c")["messages"]

    old = a.cli(*send, "--timeout", "1").out
    until(lambda: pieces()[0]["state"] == "held", 60, "no piece is held")
    a.stop()
    b.start()
    until(b.inbox, 60, "it does not arrive")
    b.stop()
    box.stop()
    a.configure("uplink_kbit_s = 1000000")
    a.start()
    a.json("DELETE", f"/v1/messages/{old}")
    new = a.cli(*send, "--timeout", "1", show=True).out
    need(len(pieces()) == 16, "it is not sent again")
    if not CONTROL:
        a.json("DELETE", f"/v1/messages/{pieces()[8]['id']}")
    b.start()
    until(lambda: pieces()[-1]["state"] == "delivered", 180, "the rest does not arrive")
    b.cli("recv", "--out", out, show=True)
    need((out / "file").read_bytes() == path.read_bytes(), "not saved")
    within(lambda: a.state(new) == "collected", 30)
    codes = a.cli(*send, show=True).returncode, a.cli("cancel", new, show=True).returncode
    if (a.state(new), codes) != ("collected", (0, 1)):
        return f"a saved file reads {a.fate(new)}, and `send` and `cancel` exit {codes}"


run(test)
