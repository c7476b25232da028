# Expected to fail: the repeat exits 1
"""A program at the recipient joins pieces itself, and has collected the first. A repeat of the `send --key` must exit 0
like the first, since the file arrives (P75, P76).

--control: it has collected none yet.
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
    need(a.cli(*send).returncode == 0, "it is not delivered")
    if not CONTROL:
        b.collect(first := b.inbox()[0]["id"])
        a.await_state(first, "collected")
    if (again := a.cli(*send)).returncode:
        return f"the repeat exits {again.returncode}: {again.err}"


run(test)
