"""A sender is restored from a backup with a message that has waited since before its last clean stop. The recipient
has since collected that, and mail in so many other channels that it has forgotten its cursor.

--control: few other channels were used.
"""

import shutil

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    b.stop()
    a.send(b, b"waiting at the backup", "&channel=reports")
    a.send(b, b"another", "&channel=more")
    a.restart()
    must("backup", "--dir", a.dir, "--out", net.home / "backup")
    b.start()
    need(len(got := b.take(2, 60)) == 2, "they did not arrive")
    (id, _), (last, _) = got
    a.await_state(last, "collected")
    # A recipient keeps the last cursor of each recent start, and all those of the start before the present one.
    b.greet(a)
    a.restart()
    for number in range(5 if CONTROL else 80):
        other = a.send(b, b"note", f"&channel=c{number}")
        need(b.take(1, 60), "a note did not arrive")
        a.await_state(other, "collected")
    a.stop()
    shutil.rmtree(a.data)
    must("restore", "--dir", a.dir, net.home / "backup")
    a.start()
    within(lambda: a.state(id) in ("collected", "failed"), 60)
    if a.state(id) != "collected":
        return f"a message was collected, and its restored sender says {a.fate(id)}"


run(test)
