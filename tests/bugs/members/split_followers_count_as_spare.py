"""docs/members.md: `failures_to_spare` is "How many more members can fail before the office stops or loses mail".

The two members of three that do not lead cannot reach each other. Both still reach the leader, so all serve. If
`member list` then says that one can fail, the office must go on without the leader.

--zones: six members in three zones, and the line between two zones is cut. --control: nothing is cut.
"""

import sys
import time

from rig.load import Load
from rig.verdict import CONTROL, need, run, say, until
from rig.zones import by_role, cut_between, marked_group, number


def test():
    size = 2 if "--zones" in sys.argv else 1
    net = marked_group(3 * size)
    net.healthy()
    net.set_zones("".join(zone * size for zone in "abc"))
    until(lambda: net.listing().get("zone_can_be_lost"), 60, "no zone can be lost")
    load, (leader,) = Load(net), by_role(net, "leader")
    zones = [net.members[at : at + size] for at in range(0, 3 * size, size)]
    (lost,), others = [it for it in zones if leader in it], [it for it in zones if leader not in it]
    if not CONTROL:
        cut_between(*others)
    time.sleep(20)
    need(load.moves(), "no mail moves")
    listing, text, doctor = net.listing(leader), leader.cli("member list").out, leader.cli("doctor")
    say(text, doctor.returncode, doctor.out)
    say("each member's own figure:", {number(it): it.metric("failures_to_spare") for it in net.members})
    if listing["failures_to_spare"] < size and not listing["zone_can_be_lost"]:
        return load.finish()
    for member in lost:
        member.kill()
    if not load.moves(45):
        said = {key: listing[key] for key in ("failures_to_spare", "zone_can_be_lost")}
        return (
            f"`member list` said {said} and `doctor` exited {doctor.returncode}, but without the leader's zone no "
            "mail moves for 45 s"
        )
    return load.finish()


run(test)
