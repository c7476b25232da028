"""An early piece of a file fails, and the last arrives. The same `send --wait` sends that piece again, and times out.
The recipient saves the whole file. One more repeat must exit 0, and the file must be saved once (P3, P73, P77).

--control: no piece fails.
"""

import os
import signal

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2, relays=48)
    (a, b), path, out = net.offices, net.home / "file", net.home / "out"
    b.greet(a)
    b.stop()
    path.write_bytes(os.urandom(12 * MIB))
    send = ["send", "--to", b.name, "--wait", path]
    need(a.cli(*send, "--timeout", "1").returncode == 5, "no time-out")
    pieces = [it["id"] for it in a.get("/v1/messages")["messages"][-3:]]
    if not CONTROL:
        a.json("DELETE", f"/v1/messages/{pieces[1]}")
    b.start()
    until(lambda: len(b.inbox()) == 2 + CONTROL, 60, "the others do not arrive")
    if not CONTROL:
        until(lambda: a.state(pieces[1]) == "failed", 60, "the piece has not failed")
        b.signal(signal.SIGSTOP)
        need(a.cli(*send, "--timeout", "1", show=True).returncode == 5, "no second time-out")
        b.signal(signal.SIGCONT)
    until(lambda: len(b.inbox()) == 3, 60, "it is not whole")
    need(b.cli("recv", "--out", out, show=True).returncode == 0, "not saved")
    a.await_state(pieces[0], "collected")
    if (last := a.cli(*send, show=True)).returncode:
        a.cli(*send, show=True)
        within(lambda: len(b.inbox()) == 3, 5)
        b.cli("recv", "--out", out)
        saved = sorted(it.name for it in out.glob("file*"))
        return f"`send` of a saved file exits {last.returncode} ({last.err}), and then saves {saved}"


run(test)
