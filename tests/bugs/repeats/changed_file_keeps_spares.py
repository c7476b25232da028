"""A large file changes while it is being sent, so `send` gives it up. Nobody can collect the pieces that have arrived,
so their spares must not keep the same command from sending it afresh (P32, P73).

--control: the file does not change.
"""

import os
import signal
import subprocess

from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2, relays=48)
    (a, b), path = net.offices, net.home / "file"
    a.restart("outbox_mb_per_recipient = 100")
    b.greet(a)
    path.write_bytes(os.urandom(80 * MIB))
    send = spawn(a.command("send", "--to", b.name, path), stdout=subprocess.DEVNULL)
    until(lambda: len(a.get("/v1/messages")["messages"]) > 8, 60, "it does not begin", 0.002)
    send.send_signal(signal.SIGSTOP)
    until(lambda: len(b.inbox()) >= 8, 60, "no pieces arrive")
    until(lambda: all(it["state"] == "delivered" for it in a.get("/v1/messages")["messages"][1:]), 90, "no receipts")
    if not CONTROL:
        with path.open("ab") as file:
            file.write(b"one more line\n")
    send.send_signal(signal.SIGCONT)
    need(send.wait(60) == (0 if CONTROL else 1), "it did not notice")
    if not CONTROL and (again := a.cli("send", "--to", b.name, path)).returncode:
        return f"the same command is refused: {again.err}"


run(test)
