"""docs/members.md: "an upgrade stops the office for a moment": stop every member with SIGTERM, install, and start them
all.

An idle office of 0.5 has four members, so one is a learner. It is upgraded as the guide says. All must then serve, and
its queued message must arrive.

--control: three members, which all vote.
"""

from rig.group import Group
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, run, say, until, within
from rig.zones import one_line


def test():
    old = release("0.5")
    net = Group(members=3 if CONTROL else 4, program=old)
    hub, other = net.offices
    until(lambda: all(it.get("/v1/status")["group"]["failures_to_spare"] for it in net.members), 90, "none can fail")
    other.stop()
    id = hub.insist(other, b"queued")
    net.down()
    for node in net.relays + net.machines():
        node.launch(PROGRAM)

    def serve():
        return all(member.serves() for member in net.members)

    if within(serve, 60):
        return None if within(lambda: hub.state(id) == "delivered", 60) else f"the message reads {hub.fate(id)}"
    say(hub.cli("member list").out)
    ways_out = {}
    for words, program in [("a restart of all", PROGRAM), ("going back to 0.5", old)]:
        for member in net.members:
            member.stop()
        for member in net.members:
            member.launch(program)
        ways_out[words] = bool(within(serve, 15))
    say([one_line(member.last_words()) for member in net.members if member.is_dead()])
    return f"no member serves 60 s after the upgrade. What mends it: {ways_out}"


run(test)
