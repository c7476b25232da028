"""A sender is restored from a backup with a waiting message, which one more had followed before both were collected.
It settles and does not come again, whichever office runs 0.7. That version cannot prove it to a later one.
"""

import shutil

from rig.network import Network
from rig.program import PROGRAM, must, release
from rig.verdict import need, run, within


def fate_after_restore(net, a, b, name):
    b.stop()
    id = a.send(b, b"waiting at the backup")
    must("backup", "--dir", a.dir, "--out", net.home / name, program=a.program)
    later = a.send(b, b"later")
    b.start()
    need(len(b.take(2, 60)) == 2, "they did not arrive")
    a.await_state(later, "collected")
    a.stop()
    shutil.rmtree(a.data)
    must("restore", "--dir", a.dir, net.home / name, program=a.program)
    a.start()
    within(lambda: a.state(id) in ("collected", "failed"), 60)
    return a.state(id), bool(a.message(id).get("maybe_delivered")), len(b.inbox())


def test():
    net = Network(2, 48, program=release("0.7"))
    net.ready()
    old, new = net.offices
    old.program, new.program = release("0.7"), PROGRAM
    new.restart()
    fates = [fate_after_restore(net, old, new, "of-old"), fate_after_restore(net, new, old, "of-new")]
    if fates != [("collected", False, 0), ("failed", True, 0)]:
        return f"the state, the doubt and the repeats are {fates}"


run(test)
