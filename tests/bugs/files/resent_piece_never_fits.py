"""A file of 28 MiB fits its recipient's 40 MiB of the outbox. Its first piece fails (here by a cancel of that piece
through the API), and the six others arrive. The same `send` again must send that piece. --control: the limit is 80 MiB.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(2, 48)
    (a, b), file = net.offices, net.home / "file"
    a.restart(f"outbox_mb_per_recipient = {80 if CONTROL else 40}")
    net.ready()
    b.stop()
    file.write_bytes(os.urandom(28 * MIB))
    command = ["send", "--to", b.name, "--wait", "--timeout"]
    need(a.cli(*command, 1, file, show=True).returncode == 5, "it was not accepted")
    first = a.get("/v1/messages")["messages"][0]["id"]
    a.json("DELETE", f"/v1/messages/{first}")
    b.start()
    need(within(lambda: len(b.inbox()) == 6 and a.state(first) == "failed", 120), "the other pieces did not arrive")
    sent = a.cli(*command, 60, file, show=True)
    if sent.returncode:
        return f"the missing 4 MiB do not go, with 24 of 40 MiB in use: {sent.err}"


run(test)
