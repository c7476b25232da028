"""A file of 28 MiB fits its recipient's 40 MiB of the outbox, and is cancelled halfway. The same `send` again must send
it. --control: the limit is 80 MiB.
"""

import os

from rig.files import await_part, has_whole, slow_down, speed_up
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    (a, b), file = net.offices, net.home / "file"
    a.configure(f"outbox_mb_per_recipient = {80 if CONTROL else 40}")
    slow_down(a)
    file.write_bytes(os.urandom(28 * MIB))
    command = ["send", "--to", b.name, "--wait", "--timeout"]
    need((first := a.cli(*command, 1, file, show=True)).returncode == 5, "it was not accepted")
    await_part(a, first.out, 12)
    a.json("DELETE", f"/v1/messages/{first.out}")
    speed_up(a)
    a.await_state(first.out, "failed")
    sent = a.cli(*command, 90, file, show=True)
    if sent.returncode or not has_whole(b, sent.out, file.read_bytes()):
        return f"it does not go again: {sent.err}"


run(test)
