"""docs/members.md: `failures_to_spare` "says how many more members can fail before the office stops or loses mail".

Of five members, the last two cannot reach each other, and the last one's disk is full. If `member list` then says that
one can fail, the office must go on when the leader is stopped.

--control: the full disk is the fourth member's.
"""

import time

from rig.disks import fill, small_disk
from rig.load import Load
from rig.verdict import CONTROL, need, run, until
from rig.zones import by_role, cut_between, marked_group, one_line

FULL = 3 if CONTROL else 4


def test():
    net = marked_group(5, prepare=lambda net: small_disk(net.members[FULL], 400))
    net.healthy(spare=2)
    *linked, fourth, fifth = net.members
    while (leader := by_role(net, "leader")[0]) not in linked:
        leader.kill()
        time.sleep(2)
        leader.start()
        net.healthy(spare=2)
    fill(net.members[FULL], 20)
    cut_between([fourth], [fifth])
    words = ("short of disk", "4 cannot reach member 5", "5 cannot reach member 4")
    until(lambda: all(it in leader.cli("member list").out for it in words), 60, "the faults are not noticed")
    time.sleep(3)
    need(by_role(net, "leader") == [leader], "the leader has changed")
    if not (spare := net.listing(leader)["failures_to_spare"]):
        return None
    leader.stop()
    time.sleep(3)
    load = Load(net, streams=1)
    if not load.moves(30) or any("507" in it for it in load.wrong):
        answer, said = fifth.call("POST", "/v1/messages?to=office-2", b"x"), one_line(fifth.cli("member list").out)
        return f"{spare} could fail, but mail stops without the leader. A send gets {answer}. {said[:450]}"
    return load.finish()


run(test)
