"""docs/members.md, of two zones with at least two members in each: "Nothing is lost or repeated. The office stops until
that zone's members run again".

Three members in zone a are joined by two in b, and `mail_outlives_zone` is true. They accept mail for an office that is
off. Zone a is lost, and returns with `data` from before b joined. The line between the zones comes back 10 s after its
machines. That mail must arrive.

--control: the line is back first.
"""

import os
import time
from signal import SIGCONT, SIGSTOP

from rig.disks import roll_back, snapshot
from rig.verdict import CONTROL, run, say, until, within
from rig.zones import cut_between, marked_group, mend, one_line


def test():
    net = marked_group(3)
    (hub, other), zone, old = net.offices, list(net.members), {}
    net.healthy()
    net.set_zones("aaa")
    hub.greet(other)
    for member in zone:
        member.signal(SIGSTOP)
        old[member] = snapshot(member)
        member.signal(SIGCONT)
        net.healthy()
    rest = [net.add(verb=("add", "--zone", "b"), start=False) for _ in range(2)]
    for index, member in enumerate(rest):
        member.group = 42_000 + index
        member.launch()
        net.members.append(member)
    until(lambda: net.listing().get("mail_outlives_zone"), 90, "mail does not outlive a zone")
    net.ready()
    other.stop()
    sent = {hub.insist(other, os.urandom(1000)) for _ in range(20)}
    until(lambda: net.listing().get("mail_outlives_zone"), 90, "mail does not outlive a zone")

    for member in zone:
        member.signal(SIGSTOP)
    for member in zone:
        member.kill()
        member.lose_memory()
        roll_back(member, old[member])
    if not CONTROL:
        cut_between(zone, rest)
    for member in zone:
        member.launch()
    time.sleep(10)
    mend()
    other.start()

    def missing():
        return sent - {entry["id"] for entry in other.inbox()}

    if not within(lambda: not missing(), 60, 0.5):
        say("zone a:", one_line(hub.cli("member list").out), "zone b:", one_line(rest[0].cli("member list").out))
        say([member.last_words() for member in net.members if member.is_dead()])
        health = [member.call("GET", "/healthz")[0] for member in net.members]
        asked = hub.call("GET", f"/v1/messages/{min(sent)}")[0]
        return (
            f"{len(missing())} of 20 accepted messages never arrive. /healthz: {health}. Asked for one, zone a "
            f"gives {asked}"
        )


run(test)
