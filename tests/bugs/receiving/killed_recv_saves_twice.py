"""`recv --out` is killed after it has saved a message and before the office has recorded the collect. It is then run
again.

--control: the first is not disturbed.
"""

from rig.disks import faulty
from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, until


def test():
    net = Network(offices=2)
    a, b = net.offices
    out, failing = net.home / "out", net.home / "failing"
    b.stop()
    b.start(**faulty(b.data, **{"while": failing}))
    a.await_state(a.send(b, b"200 tents", "&filename=order.txt"), "delivered")
    if not CONTROL:
        failing.touch()
    recv = spawn(b.command("recv", "--out", out))
    until((out / "order.txt").exists, 60, "nothing was saved")
    if not CONTROL:
        recv.kill()
    recv.wait(60)
    b.kill()
    b.start()
    b.cli("recv", "--out", out)
    saved = sorted(path.name for path in out.glob("order*"))
    if len(saved) > 1:
        return f"one message was saved as {saved}"


run(test)
