"""A large file is cancelled halfway, and the same `send` sends it anew. The old id is of a message that never arrives:
another cancel of it must say so, and leave the new one alone (P83).

--control: it is not sent again.
"""

import os

from rig.files import await_part, slow_down, speed_up
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def test():
    net = Network(offices=2, relays=48)
    (a, b), path = net.offices, net.home / "file"
    slow_down(a)
    path.write_bytes(os.urandom(24 * MIB))
    send = ["send", "--to", b.name, "--wait", "--timeout", "1", path]
    await_part(a, old := a.cli(*send).out)
    a.json("DELETE", f"/v1/messages/{old}")
    speed_up(a)
    a.await_state(old, "failed")
    b.stop()
    new = None if CONTROL else a.cli(*send).out
    if (code := a.cli("cancel", old, show=True).returncode) or new == old:
        return f"cancel exits {code} for {old}, which was sent again as {new}"
    if CONTROL:
        return None
    b.start()
    a.await_state(new, "delivered")
    need(b.cli("recv", "--out", net.home / "out").returncode == 0, "not saved")
    a.await_state(new, "collected")
    saved = [it.read_bytes() == path.read_bytes() for it in (net.home / "out").iterdir()]
    if (codes := [a.cli("cancel", id).returncode for id in (old, new)]) != [0, 1] or saved != [True]:
        return f"cancel exits {codes} for the old and the new id, and whole files are {saved}"


run(test)
