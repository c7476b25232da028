"""No mailbox. The recipient drops off as a large file begins, `send --wait` times out, and the file is cancelled (exit
5). The same `send` is given again. If that exits 0, the file must arrive (P73, P75; docs/cli.md "cancel").

--control: `send` is repeated only once the cancel has settled.
"""

import os
import time

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2, relays=48)
    (a, b), path = net.offices, net.home / "file"
    a.restart("uplink_kbit_s = 8000")
    b.greet(a)
    path.write_bytes(os.urandom(20 * MIB))
    send = ["send", "--to", b.name, path]
    id = a.cli(*send, "--wait", "--timeout", "1", show=True).out
    b.kill()
    need(a.cli("cancel", id, show=True).returncode == 5, "it is not cancelled")
    if CONTROL:
        b.start()
        until(lambda: not a.get("/v1/messages?state=overdue")["messages"], 90, "the cancel does not settle")
    again = until(lambda: (it := a.cli(*send, show=True)).returncode == 0 and it, 10, "it is not accepted")
    if not CONTROL:
        b.start()
    until(lambda: a.state(again.out) in ("delivered", "failed"), 200, "it does not settle")
    if a.state(again.out) != "delivered":
        return f"`send` exited 0 for a file that ends {a.fate(again.out)}"


run(test)
