"""docs/members.md: the office "Goes on" if a member "is cut off" or "is otherwise slower than the others".

The line between one member and the other two begins to drop packets of over 1,400 bytes, as a tunnel with a wrong MTU
does. That member carries the conversation with office-2, and does not lead. The other two are sound, so mail must go
on.

--control: that line drops all packets.
"""

import time

from rig.load import Load
from rig.verdict import CONTROL, need, run, say
from rig.zones import await_spread, by_role, firewall, marked_group, number, one_line, owner_of_second_office, port


def test():
    net = marked_group(3)
    net.healthy()
    await_spread(net)
    while (victim := owner_of_second_office(net, net.members[0])) in by_role(net, "leader"):
        victim.restart()
        net.healthy()
        await_spread(net)
    rest = [member for member in net.members if member is not victim]
    ports, large = ",".join(str(port(member)) for member in rest), "" if CONTROL else "meta length > 1400"
    load = Load(net, streams=1)
    need(load.moves(), "no mail moves")
    firewall(
        f"meta skgid {victim.group} tcp dport {{ {ports} }} {large} drop", f"tcp sport {port(victim)} {large} drop"
    )
    for _ in range(3):
        time.sleep(5)
        if not load.moves(60):
            health = [member.call("GET", "/healthz")[0] for member in net.members]
            said = one_line(rest[0].cli("member list").out)
            return f"no mail moves for 60 s behind member {number(victim)}. /healthz: {health}. {said}"
        say("mail moves")


run(test)
