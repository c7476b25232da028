"""`after_ms` is the time from a message's acceptance until its office learnt of each step (openapi.json).

The leader of three members is killed while the others are paused. It is back 8 s later, and usually leads again.
It is given a note as soon as it answers, and a report from before is then collected.

--control: the leader is only paused too.
"""

import time
from signal import SIGCONT, SIGSTOP

from rig.group import Group
from rig.verdict import CONTROL, need, run, until


def test():
    net = Group()
    net.ready()
    other = net.offices[1]
    rows = net.healthy()["members"]
    leader = next((it for it, row in zip(net.members, rows, strict=True) if row["role"] == "leader"), net.members[0])
    id = leader.insist(other, b"a report")
    accepted = time.monotonic()
    until(other.inbox, 60, "the report does not arrive")

    for member in net.members:
        member.signal(SIGSTOP)
    if not CONTROL:
        leader.kill()
    time.sleep(8)
    if not CONTROL:
        leader.launch()
    time.sleep(1)
    for member in net.members:
        member.signal(SIGCONT)
    asked = time.time()
    note = until(lambda: leader.try_send(other, b"a note"), 120, "the leader accepts nothing", 0.005)
    if (early := asked - leader.message(note)["accepted_at"]) > 2:
        return f"the first note's `accepted_at` is {early:.0f} s before it was sent"
    net.ready()

    age = time.monotonic() - accepted
    need(other.collect(id) == 204, "the report is not collected")
    told = until(lambda: leader.message(id).get("after_ms", {}).get("collected"), 120, "no receipt comes") / 1000
    if told < age - 5:
        return f"`after_ms.collected` is {told:.0f} s, for mail that was {age:.0f} s old before anybody collected it"


run(test)
