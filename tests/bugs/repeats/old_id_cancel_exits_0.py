"""A piece of a large file fails, and the same `send` finishes the file under a new id. A cancel of the old id must not
say that it will never be delivered, nor break it (P83).

--control: it is not sent again, and that cancel exits 0.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2, relays=48)
    (a, b), path = net.offices, net.home / "file"
    b.stop()
    path.write_bytes(os.urandom(12 * MIB))
    send = ["send", "--to", b.name, "--wait", "--timeout", "1", path]
    old = a.cli(*send).out
    a.json("DELETE", f"/v1/messages/{a.get('/v1/messages')['messages'][1]['id']}")
    b.start()
    until(lambda: len(b.inbox()) == 2 and a.state(old) == "failed", 60, "it has not failed halfway")
    b.stop()
    if CONTROL:
        return a.cli("cancel", old).returncode and "a failed file cannot be cancelled"
    new = a.cli(*send).out
    under_way = a.cli("cancel", old, show=True)
    if under_way.returncode != 1 or new not in under_way.err:
        return f"cancel exits {under_way.returncode} while the file goes on"
    b.start()
    a.await_state(new, "delivered")
    need(b.cli("recv", "--out", net.home / "out").returncode == 0, "not saved")
    a.await_state(new, "collected")
    if (code := a.cli("cancel", old).returncode) != 1:
        return f"cancel exits {code} for a file that was saved"


run(test)
