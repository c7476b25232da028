"""docs/members.md: five members tolerate the loss of two, and if one's disk is slow or fails, the office "Goes on".

Five members have a backlog for an office that was off. While it leaves, the disk of one holder hangs: its process
runs, but no read, write or sync returns. Every message has two other copies, so all must arrive.

--control: that member is killed instead.
"""

import os

from rig.verdict import CONTROL, run, say, until, within
from rig.zones import await_spread, fit_hanging_disks, hang, marked_group, number, owner_of_second_office

COUNT = 600


def test():
    net = marked_group(5, prepare=fit_hanging_disks)
    net.healthy(spare=2)
    other = net.offices[1]
    other.stop()
    await_spread(net)
    first_owner = owner_of_second_office(net, net.members[0])
    victim = next(member for member in net.members if member is not first_owner)
    for _ in range(COUNT):
        victim.send(other, os.urandom(200_000))
    # An ordinary restart moves the conversation to a member that holds only some of that mail.
    while (owner := owner_of_second_office(net, victim)) in (first_owner, victim):
        owner.restart()
        net.healthy(spare=2)
        await_spread(net)
    say(f"member {number(owner)} carries the conversation, and member {number(victim)} holds a copy of all")

    def arrived():
        return other.get("/v1/status").get("store", {}).get("inbox_messages", 0)

    other.configure("downlink_kbit_s = 80000")
    other.start()
    until(lambda: arrived() > 50, 60, "no mail moves", 0.005)
    victim.kill() if CONTROL else hang(victim)
    say(arrived(), "have arrived")
    while (count := arrived()) < COUNT:
        if not within(lambda: arrived() > count, 75, 0.5):
            said = owner.cli("member list").out.splitlines()[6]
            victim.kill()
            then = "moves" if within(lambda: arrived() > count, 20) else "stays stopped"
            return (
                f"mail stops for 75 s at {count} of {COUNT}, and {then} once that member is killed. `member "
                f"list`: {said}"
            )


run(test)
