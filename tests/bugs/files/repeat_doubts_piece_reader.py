"""A program at the recipient reads a file range by range, and then collects it. At each point, a repeat of the
`send --key` must exit 0 like the first, with the same id (P75, P76).

--control: it reads nothing.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def test():
    net = Network(offices=2, relays=48)
    (a, b), path = net.offices, net.home / "file"
    path.write_bytes(os.urandom(10 * MIB))
    send = ["send", "--to", b.name, "--key", "k", "--wait", path]
    need((first := a.cli(*send)).returncode == 0, "it is not delivered")
    steps = [("GET", {"Range": "bytes=0-4194303"}, 206, "delivered"), ("DELETE", {}, 204, "collected")]
    for method, headers, status, state in [] if CONTROL else steps:
        need(b.call(method, f"/v1/inbox/{first.out}", headers=headers)[0] == status, f"{method} has failed")
        a.await_state(first.out, state)
        if (again := a.cli(*send)).returncode or again.out != first.out:
            return f"the repeat exits {again.returncode}: {again.out} {again.err}"


run(test)
