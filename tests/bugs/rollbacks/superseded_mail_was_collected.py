"""A sender's backup has a waiting message, which is then collected. The recipient loses its disk, and gets later mail.
The sender is restored. Both offices know that they went back, so a failure must say that it may have arrived.

--control: the recipient keeps its disk.
"""

import shutil

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2)
    a, b = net.offices
    b.stop()
    id = a.send(b, b"pay once")
    must("backup", "--dir", a.dir, "--out", net.home / "backup")
    b.start()
    need(b.take(1, 60), "it did not arrive")
    a.await_state(id, "collected")
    a.restart()
    CONTROL or b.wipe()
    b.greet(a)
    a.stop()
    shutil.rmtree(a.data)
    must("restore", "--dir", a.dir, net.home / "backup")
    a.start()
    until(lambda: a.state(id) in ("delivered", "collected", "failed"), 60, "it did not settle")
    if a.state(id) == "failed" and not a.message(id).get("maybe_delivered"):
        return f"a message that was collected reads {a.fate(id)}, with no `maybe_delivered`"


run(test)
