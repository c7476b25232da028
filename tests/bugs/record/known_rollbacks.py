# Expected to fail: shown again unmarked
"""Shows two admitted repeats on real processes: K13 (both offices go back) and K14 (a recipient and its mailbox go
back). In each, a collected message is shown again with no `redelivered` (P3, P38). The control puts nothing back.
"""

import subprocess
import time
from pathlib import Path

from rig.network import stopped_network
from rig.verdict import CONTROL, need, run, until, within


def snapshot(node):
    copy = Path(f"{node.dir}.old")
    subprocess.run(["cp", "-a", node.data, copy], check=True)
    return copy


def roll_back(node, copy):
    """Keeps the files' inodes, as a disk's snapshot does."""
    for path in list(node.data.rglob("*")):
        if path.is_file() and not (copy / path.relative_to(node.data)).exists():
            path.unlink()
    subprocess.run(["cp", "-a", f"{copy}/.", node.data], check=True)


def again(nodes, b, id):
    """`nodes` are stopped. They run, `b` collects `id`, they go back, and run again."""
    copies = [snapshot(n) for n in nodes]
    for n in nodes:
        n.start()
    need(within(b.inbox, 30) and b.collect(id) == 204, "it did not arrive")
    time.sleep(2)
    for n, copy in zip(nodes, copies, strict=True):
        n.stop()
        if not CONTROL:
            roll_back(n, copy)
    for n in nodes:
        n.start()
    shown = [m["redelivered"] for m in within(b.inbox, 10) or []]
    b.collect(id)
    return shown == [False]


def test():
    net = stopped_network(offices=4)
    a, b, box, c = net.offices[0], net.offices[1], net.offices[2], net.offices[3]
    c.configure(f'mailbox = "{box}"')
    net.start()
    time.sleep(3)
    b.stop()
    c.stop()
    direct, held = a.send(b, b"one"), a.send(c, b"two")
    until(lambda: a.state(held) == "held", 40, "not held")
    a.stop()
    box.stop()
    seen = {"K14": again([box, c], c, held), "K13": again([a, b], b, direct)}
    print(seen)
    if any(seen.values()):
        return "a collected message was shown again unmarked: " + ", ".join(k for k in seen if seen[k])


run(test)
