"""A file is cancelled halfway. The same `send --wait` sends it again, and times out.
The recipient saves the whole file. One more repeat must exit 0, and the file must be saved once (P3, P73, P77).

--control: it is not cancelled.
"""

import os

from rig.files import await_part, slow_down, speed_up
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2, relays=48)
    (a, b), path, out = net.offices, net.home / "file", net.home / "out"
    slow_down(a)
    path.write_bytes(os.urandom(24 * MIB))
    send = ["send", "--to", b.name, "--wait", path]
    await_part(a, id := a.cli(*send, "--timeout", "1").out)
    if not CONTROL:
        a.json("DELETE", f"/v1/messages/{id}")
        a.await_state(id, "failed")
        need((second := a.cli(*send, "--timeout", "1", show=True)).returncode == 5, "no second time-out")
        id = second.out
    speed_up(a)
    until(b.inbox, 60, "it is not whole")
    need(b.cli("recv", "--out", out, show=True).returncode == 0, "not saved")
    a.await_state(id, "collected")
    if (last := a.cli(*send, show=True)).returncode or last.out != id:
        a.cli(*send, show=True)
        within(b.inbox, 5)
        b.cli("recv", "--out", out)
        saved = sorted(it.name for it in out.glob("file*"))
        return f"`send` of a saved file exits {last.returncode} ({last.err}), and then saves {saved}"


run(test)
