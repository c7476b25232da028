"""Two members and a plain office each hold a message from 0.6 that cannot be fetched again, and are upgraded. Blocks of
every copy then go bad, one after another, and each is read before the next. --control: none does.
"""

import os

from rig.disks import PAGE
from rig.group import Group, upgrade
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, need, run, within

BLOCKS, BAD = 100, b"\7" * PAGE


def blocks_in_use(node):
    stored = (node.data / "bodies").read_bytes()
    return [at for at in range(0, len(stored), PAGE) if any(stored[at : at + PAGE])]


def what_is_wrong(nodes, id, body, had):
    if not within(lambda: all(len(blocks_in_use(node)) == had[node.dir] + 1 for node in nodes), 60):
        return "mail from 0.6 gets no parity"
    for nth in () if CONTROL else (10, 50, 90):
        for node in nodes:
            with open(node.data / "bodies", "r+b") as file:
                os.pwrite(file.fileno(), BAD, blocks_in_use(node)[nth])
        if any(node.call("GET", f"/v1/inbox/{id}") != (200, body) for node in nodes):
            return f"bad block {nth} costs the message"
        if not within(lambda: all(BAD not in (node.data / "bodies").read_bytes() for node in nodes), 20):
            return "a bad block that has been read is never written again"


def test():
    net = Group(members=2, offices=3, program=release("0.6"))
    hub, plain, sender = net.offices
    net.ready()
    for member in net.members:
        member.ready()
    body = os.urandom(BLOCKS * PAGE)
    ids = [sender.send(to, body) for to in (hub, plain)]
    for id in ids:
        sender.await_state(id, "delivered")
    for node in (sender, plain, *net.members):
        node.stop()
    had = {node.dir: len(blocks_in_use(node)) for node in (plain, *net.members)}
    plain.launch(PROGRAM)
    need(upgrade(net.members, release("0.6")) and within(plain.serves, 60), "the upgrade fails")
    return what_is_wrong([plain], ids[1], body, had) or what_is_wrong(net.members, ids[0], body, had)


run(test)
