"""`send --wait` of a large file times out, and its office is off for a while. The recipient tries to discard the part
that it has. The office comes back, and the same `send` is run again, as docs/cli.md says. If that exits 0, the file
must be whole. Control: no discard.
"""

import os
from pathlib import Path

from rig.files import await_part
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    (path := net.home / "survey.zip").write_bytes(os.urandom(32 * MIB))
    a.stop()
    a.configure("uplink_kbit_s = 30000")
    a.start()
    need((first := a.cli("send", "--to", b.name, path, "--wait", "--timeout", 1)).returncode == 5, "no time-out")
    await_part(a, first.out)
    a.stop()
    need(not b.inbox(), "too quick")
    if not CONTROL:
        b.cli("recv", "--discard", first.out)
        b.collect(first.out)
    a.configure("uplink_kbit_s = 1000000")
    a.start()
    until(
        lambda: {it["state"] for it in a.json("GET", "/v1/messages")["messages"]} <= {"delivered", "collected"},
        90,
        "not delivered",
    )
    again, got = a.cli("send", "--to", b.name, path, "--wait"), b.cli("recv", "--out", net.home / "out")
    if again.returncode or not got.out or Path(got.out).read_bytes() != path.read_bytes():
        return f"send exits {again.returncode}, and recv says {got.stderr}"


run(test)
