"""`send --wait --timeout 3` ends with exit 3, "try again", and not 5, if the office is down when the time is up."""

import subprocess
import time

from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, until


def test():
    net = Network()
    net.ready()
    sender, office, _ = net.offices
    office.stop()
    (net.home / "order").write_bytes(b"200 tents")
    send = spawn(
        sender.command("send", "--to", office.name, "--wait", "--timeout", "3", "--json", net.home / "order"),
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    until(lambda: sender.get("/v1/messages")["messages"], 10, "not accepted")
    time.sleep(0.5)
    if not CONTROL:
        sender.stop()
    stdout, stderr = send.communicate(timeout=60)
    print(send.returncode, stdout[:100], stderr[:120])
    if send.returncode != 5:
        return (
            f"the message was accepted and --timeout passed, but send exited {send.returncode} and printed {stdout!r}"
        )


run(test)
