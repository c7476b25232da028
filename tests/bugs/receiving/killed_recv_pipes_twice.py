"""`recv` is killed after it has written a message to a pipe and before the office has recorded the collect. It is then
run again.

--control: the first is not disturbed.
"""

import subprocess

from rig.disks import faulty
from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, need, run

BODY = b"200 tents"


def test():
    net = Network(offices=2)
    a, b = net.offices
    failing = net.home / "failing"
    b.stop()
    b.start(**faulty(b.data, **{"while": failing}))
    a.await_state(a.send(b, BODY), "delivered")
    if not CONTROL:
        failing.touch()
    recv = spawn(b.command("recv"), stdout=subprocess.PIPE)
    need(recv.stdout.read(len(BODY)) == BODY, "nothing was written")
    if not CONTROL:
        recv.kill()
    recv.wait(60)
    b.kill()
    b.start()
    second = b.cli("recv")
    if second.stdout == BODY:
        return "the pipe got one message twice"
    if not CONTROL and (second.returncode != 1 or b.cli("recv", "--again").stdout != BODY):
        return "the message in doubt cannot be had with --again"
    if list(b.dir.glob("piping-*")):
        return "a note outlasts its message"


run(test)
