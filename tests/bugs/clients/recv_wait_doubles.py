"""`splitmesh recv --wait | reader` writes its one message twice, and exits 0, if the office restarts meanwhile."""

import os
import subprocess
import threading
import time

from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, need, run


def test():
    net = Network()
    net.ready()
    sender, office, _ = net.offices
    body = os.urandom(1 << 20)
    recv = spawn(office.command("recv", "--wait"), stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    time.sleep(1)  # it waits on an empty inbox
    sender.send(office, body)
    got = [recv.stdout.read(4096)]  # a slow reader, such as `less` or `ssh`
    need(got[0], "recv wrote nothing")
    if not CONTROL:
        office.stop()  # SIGTERM, as for an upgrade
    reader = threading.Thread(target=lambda: got.append(recv.stdout.readall()), daemon=True)
    reader.start()
    time.sleep(2)
    if not CONTROL:
        office.start()
    code = recv.wait(60)
    reader.join()
    output = b"".join(got)
    print(f"sent {len(body)} bytes; recv wrote {len(output)}, exit {code}, stderr {recv.stderr.read()!r}")
    if code == 0 and output != body:
        return (
            f"recv exited 0 having written {len(output)} bytes for one message of {len(body)} (twice over: "
            f"{output == body * 2})"
        )


run(test)
