"""A plain office and two members of 0.6 have 6,000 uncollected notes, and room for 16 MiB more. Parity would double
them. After the upgrade both offices must still take mail. --control: their disks have ample room.
"""

import time

from rig.disks import fill, free_mib, small_disk
from rig.group import Group, upgrade
from rig.program import release
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    old = release("0.6")
    net = Group(members=2, offices=4, program=old)
    net.ready()
    hub, plain, sender, other = net.offices
    for to in hub, plain:
        last = sender.batch(to, [({}, b"note %d" % n) for n in range(6000)])[-1]
        until(lambda last=last: sender.state(last) == "delivered", 180, "the notes do not arrive")
    net.down()
    for node in plain, *net.members:
        small_disk(node, 600)
        fill(node, 400 if CONTROL else 144 if node is plain else 160)
    need(upgrade(net.members, old), "the upgrade fails")
    net.start()
    sizes = None
    while sizes != (sizes := [(member.data / "bodies").stat().st_size for member in net.members]):
        time.sleep(5)
    say([free_mib(node) for node in (plain, *net.members)])
    if "short of disk" in hub.cli("member list").out:
        return "the upgrade leaves a member short of disk"
    ids = {to.name: other.insist(to, f"for {to}".encode()) for to in (hub, plain)}
    if not within(lambda: all(other.state(id) == "delivered" for id in ids.values()), 40):
        return f"the upgrade stops incoming mail: { {to: other.fate(id) for to, id in ids.items()} }"
    if not within(lambda: all(office.try_send(other, b"out") for office in (hub, plain)), 20):
        return "the upgrade stops new mail"


run(test)
