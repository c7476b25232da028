"""A held file arrives, unknown to its sender, which gives it up. The same `send` is repeated. The recipient saves the
file once, and it must not read `failed` (P23, P75, P83).

--control: it is not given up.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(offices=3, relays=48)
    (a, b, box), path, out = net.offices, net.home / "file", net.home / "out"
    b.use_mailbox(box, a)
    path.write_bytes(os.urandom(32 * MIB))
    send = ["send", "--to", b.name, "--channel", "c", "--wait", path]
    a.await_state(id := a.cli(*send, "--timeout", "1").out, "held")
    a.stop()
    b.start()
    until(b.inbox, 60, "it does not arrive")
    b.stop()
    box.stop()
    a.start()
    if not CONTROL:
        a.json("DELETE", f"/v1/messages/{id}")
    new = a.cli(*send, "--timeout", "1", show=True).out
    b.start()
    box.start()
    within(lambda: a.state(new) in ("delivered", "failed"), 180)
    b.cli("recv", "--out", out, show=True)
    if [it.read_bytes() == path.read_bytes() for it in out.glob("file*")] != [True]:
        return f"the recipient saves {list(out.glob('file*'))}"
    within(lambda: a.state(new) == "collected", 30)
    codes = a.cli(*send, show=True).returncode, a.cli("cancel", new, show=True).returncode
    if (a.state(new), codes) != ("collected", (0, 1)):
        return f"a saved file reads {a.fate(new)}, and `send` and `cancel` exit {codes}"


run(test)
