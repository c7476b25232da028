"""A large file changes while it is being sent, so `send` gives it up. Nothing of it may be accepted, and what the
office has taken in must not keep the same command from sending it afresh (P32, P73).

--control: the file does not change.
"""

import os
import signal
import subprocess
from pathlib import Path

from rig.files import has_whole, outbox_mib
from rig.halfway import hold_after
from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2, relays=48)
    (a, b), path = net.offices, net.home / "file"
    a.restart("outbox_mb_per_recipient = 100")
    b.greet(a)
    path.write_bytes(os.urandom(80 * MIB))
    held, end_hold = hold_after(80 + 56)
    send = spawn(a.command("send", "--to", b.name, path), stdout=subprocess.DEVNULL, env=held)

    def mib_read():
        """It has read the whole file once before it hands any over."""
        return int(Path(f"/proc/{send.pid}/io").read_text().split()[1]) / MIB - 80

    until(lambda: mib_read() > 32, 60, "it does not begin", 0.001)
    send.send_signal(signal.SIGSTOP)
    need(mib_read() < 80, "it was handed over too soon")
    end_hold()
    if not CONTROL:
        with path.open("ab") as file:
            file.write(b"one more line\n")
    send.send_signal(signal.SIGCONT)
    if send.wait(60) != (0 if CONTROL else 1):
        return f"`send` exits {send.returncode}"
    if CONTROL:
        return None
    if not within(lambda: outbox_mib(a) == 0, 30):
        return f"{outbox_mib(a)} MiB stay in the outbox"
    again = a.cli("send", "--to", b.name, "--wait", path)
    if again.returncode or len(b.inbox()) != 1 or not has_whole(b, again.out, path.read_bytes()):
        return f"the same command exits {again.returncode} ({again.err}), and the inbox has {b.inbox()}"


run(test)
