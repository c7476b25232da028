"""`send` hands a file to one of three members, and each member is killed in turn halfway through such a file,
and started again. Each `send` must exit 0, each file must arrive once, and no room may stay taken.

--control: no kills.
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
    net = Network(2, 48, 3)
    net.ready()
    (a, b), path = net.offices, net.home / "file"
    for victim in net.members:
        path.write_bytes(os.urandom(64 * MIB))
        held, end_hold = hold_after(64 + 44)
        send = spawn(a.command("send", "--to", b.name, "--wait", path), stdout=subprocess.PIPE, text=True, env=held)

        def mib_read(send=send):
            """It has read the whole file once before it hands any over."""
            return int(Path(f"/proc/{send.pid}/io").read_text().split()[1]) / MIB - 64

        until(lambda: mib_read() > 24, 60, "it does not begin", 0.001)
        send.send_signal(signal.SIGSTOP)
        need(mib_read() < 64, "it was handed over too soon")
        end_hold()
        if not CONTROL:
            victim.kill()
        send.send_signal(signal.SIGCONT)
        if not CONTROL:
            victim.start()
        id = send.communicate(timeout=180)[0].strip()
        if send.returncode or [it["id"] for it in b.inbox()] != [id] or not has_whole(b, id, path.read_bytes()):
            return f"`send` exits {send.returncode} with {id}, and the inbox has {b.inbox()}"
        b.drain()
        net.ready()
    if len(sent := a.json("GET", "/v1/messages")["messages"]) != 3:
        return f"three files are {len(sent)} messages"
    if not within(lambda: outbox_mib(a) == 0, 30, 1):
        return f"{outbox_mib(a)} MiB stay in the outbox"


run(test)
