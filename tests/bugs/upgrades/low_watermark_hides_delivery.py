"""Under 0.4 a recipient collects a message, leaves two earlier ones in its inbox, and later forgets the first one's
channel. After the upgrade it collects the two, and more channels are used. The sender is then restored from a backup
in which the message waits. It may not know its fate, but must not say that it surely failed.

--control: the two are collected at once. --new: all runs on the new version.
"""

import shutil
import sys

from rig.network import Network
from rig.program import PROGRAM, must, release
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    old = PROGRAM if "--new" in sys.argv else release("0.4")
    net = Network(offices=2, relays=48, program=old)
    a, b = net.offices
    for node in net.relays + net.offices:
        node.program = old
    b.greet(a)
    b.stop()
    early = [a.send(b, b"early", f"&channel=early{number}") for number in range(2)]
    id = a.send(b, b"pay once", "&channel=payments")
    must("backup", "--dir", a.dir, "--out", net.home / "backup", program=old)
    b.start()
    until(lambda: len(b.inbox()) == 3, 90, "they did not arrive")
    need(b.collect(id, *(early if CONTROL else [])) == 204, "no collect")
    a.await_state(id, "collected")

    def use_channels(prefix, count):
        for first in range(0, count, 10):
            ids = [a.send(b, b"note", f"&channel={prefix}{number}") for number in range(first, min(count, first + 10))]
            until(lambda: set(ids) <= {entry["id"] for entry in b.inbox()}, 60, "notes did not arrive")
            b.collect(*ids)
            for note in ids:
                a.await_state(note, "collected")

    for prefix, count in ("y", 1), ("z", 90):
        a.restart()
        a.ready()
        use_channels(prefix, count)
    net.down()
    for node in net.relays + net.offices:
        node.program = PROGRAM
    net.start()
    b.collect(*early)
    for note in early:
        a.await_state(note, "collected")
    use_channels("w", 90)
    a.stop()
    shutil.rmtree(a.data)
    must("restore", "--dir", a.dir, net.home / "backup")
    a.start()
    within(lambda: a.state(id) in ("collected", "failed", "unconfirmed"), 60)
    message = a.message(id)
    say(a.fate(id), message.get("maybe_delivered"))
    if any(entry["id"] == id for entry in b.inbox()):
        return "a collected message was shown again"
    if message["state"] == "failed" and not message.get("maybe_delivered"):
        return f"a collected message reads {a.fate(id)} with no `maybe_delivered`"


run(test)
