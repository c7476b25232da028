"""`send --wait` of a large file times out, and its office is off for a while. The recipient discards the part that it
has. The office comes back, and the same `send` is run again, as docs/cli.md says. It exits 0, and the file is never
whole. Control: nothing is discarded.
"""

import os
import time

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    (path := net.home / "survey.zip").write_bytes(os.urandom(20 * MIB))
    a.stop()
    a.configure("uplink_kbit_s = 30000")
    a.start()
    need(a.cli("send", "--to", b.name, path, "--wait", "--timeout", 1).returncode == 5, "it did not time out")
    until(b.inbox, 90, "no piece")
    a.stop()
    time.sleep(1)
    need(len(b.inbox()) < 5, "too quick")
    if not CONTROL:
        b.cli("recv", "--discard", b.inbox()[0]["id"])
    a.configure("uplink_kbit_s = 1000000")
    a.start()
    until(
        lambda: {it["state"] for it in a.json("GET", "/v1/messages")["messages"]} <= {"delivered", "collected"},
        90,
        "not delivered",
    )
    again, got = a.cli("send", "--to", b.name, path, "--wait"), b.cli("recv", "--out", net.home / "out")
    if again.returncode == 0 and not got.stdout:
        return f"send exits 0, and recv says {got.stderr}"


run(test)
