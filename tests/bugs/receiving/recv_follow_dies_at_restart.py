"""`recv --follow --out` that starts on a backlog ends with exit 3 if the office restarts during its first round."""

import os
import signal
import subprocess
import time

from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network()
    net.ready()
    sender, office, _ = net.offices
    out, body = net.home / "out", os.urandom(160 << 20)

    def follow():
        return spawn(
            office.command("recv", "--follow", "--out", out), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
        )

    if CONTROL:  # the same restart, after one round has ended
        recv = follow()
        sender.send(office, b"first")
        until(lambda: out.exists() and any(not name.startswith(".") for name in os.listdir(out)), 30, "nothing saved")
        time.sleep(0.5)
        recv.send_signal(signal.SIGSTOP)
    need(sender.cli("send", "--to", office.name, "--filename", "big", "--wait", given=body).returncode == 0, "not sent")
    if CONTROL:
        recv.send_signal(signal.SIGCONT)
    else:
        recv = follow()
    end = time.monotonic() + 30
    while not (out.exists() and any(name.startswith(".") for name in os.listdir(out))):
        need(time.monotonic() < end, "recv did not begin")
    office.stop()
    time.sleep(1)
    office.start()
    until(lambda: recv.poll() is not None or (out / "big").exists(), 60, "recv neither ended nor saved")
    if recv.poll() is not None:
        return f"recv --follow ended with exit {recv.returncode} at a restart: {recv.stderr.read()[:110]!r}"
    need((out / "big").read_bytes() == body, "other bytes")


run(test)
