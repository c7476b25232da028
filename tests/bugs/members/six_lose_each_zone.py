"""Six members in three zones lose each zone in turn under load. It goes dark, and returns with one disk empty and one
old. The office must go on, and lose and repeat nothing. --control: no zone is lost.
"""

import shutil
from signal import SIGCONT, SIGSTOP

from rig.disks import roll_back, snapshot
from rig.group import Group
from rig.load import Load
from rig.program import must
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net = Group(members=6)
    net.healthy(spare=2)
    net.ready()
    load = Load(net)
    net.set_zones("aabbcc")
    for first, tolerated in [(0, 2), (2, 1), (4, 1)]:
        (emptied, aged), witness = net.members[first : first + 2], net.members[first - 1]
        must("member", "tolerate", str(tolerated), "--dir", witness.dir)
        aged.signal(SIGSTOP)
        old = snapshot(aged)
        aged.signal(SIGCONT)
        need(load.moves(), "no mail moves")
        if not within(lambda by=witness: net.listing(by).get("zone_can_be_lost"), 120):
            return f"the office never says that a zone can be lost: {witness.cli('member list').out}"
        if CONTROL:
            continue
        emptied.signal(SIGSTOP)
        aged.signal(SIGSTOP)
        if not load.moves():
            return f"mail stops without a zone: {witness.cli('member list').out}"
        if "no zone can be spared" not in (said := witness.cli("doctor").out) and "could stop the office" not in said:
            return f"with a zone dark, `doctor` says: {said}"
        emptied.kill()
        aged.kill()
        shutil.rmtree(emptied.data)
        roll_back(aged, old)
        emptied.launch()
        aged.launch()
        until(lambda: all(member.serves() for member in net.members), 120, "the zone does not return")
        say(f"the zone is back, and {load.count()} are accepted")
    return load.finish()


run(test)
