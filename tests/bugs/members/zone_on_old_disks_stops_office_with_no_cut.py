"""docs/members.md, of three zones: "the office goes on. The zone can return with old or empty disks".

As zone_on_old_disks_forks_office.py, with no cut. Zone a's three machines are off for some seconds, and start together
with `data` from before zones b and c were added. It is a race with the others' next dial, so it is tried eight times.

--control: the old disks date from just after those were added.
"""

import os
import time
from signal import SIGCONT, SIGSTOP

from rig.disks import roll_back, snapshot
from rig.verdict import CONTROL, run, until, within
from rig.zones import firewall, marked_group, mend, no_dialling


def test():
    net = marked_group(3)
    (hub, other), zone, old = net.offices, list(net.members), {}

    def keep_old_disks():
        for member in zone:
            member.signal(SIGSTOP)
            old[member] = snapshot(member)
            member.signal(SIGCONT)
            net.healthy()

    net.healthy()
    net.set_zones("aaa")
    hub.greet(other)
    if not CONTROL:
        keep_old_disks()
    rest = [net.add(verb=("add", "--zone", name), start=False) for name in "bc"]
    for index, member in enumerate(rest):
        member.group = 42_000 + index
        member.launch()
        net.members.append(member)
    for turn in range(8):
        until(lambda: net.listing().get("zone_can_be_lost"), 90, "no zone can be lost")
        net.ready()
        if not old:
            keep_old_disks()
        # A machine that is off refuses no connection.
        firewall(*(no_dialling(caller, callee) for callee in zone for caller in rest))
        for member in zone:
            member.kill()
        rest[0].insist(other, os.urandom(10))
        for member in zone:
            member.lose_memory()
            roll_back(member, old[member])
        time.sleep(3 + turn * 0.37)
        mend()
        for member in zone:
            member.launch()
        time.sleep(6)
        if not within(lambda: all(member.serves() for member in net.members), 40):
            serving, exited = (sum(map(it, net.members)) for it in (type(hub).serves, type(hub).is_dead))
            return f"at return {turn + 1} of the zone, {serving} of 5 members serve, and {exited} have exited"


run(test)
