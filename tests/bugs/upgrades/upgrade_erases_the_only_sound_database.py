"""docs/members.md: at an upgrade, "A member whose database turns out to be damaged copies a sound one".

Three members of 0.6 lose power. The first two each have a bad bit, in the rows of two different idempotency keys.
They are upgraded. The third must still answer each repeat with its id.

--control: the last two have the bad bits, and the first is asked.
"""

from signal import SIGKILL

from rig.group import Group
from rig.program import PROGRAM, release
from rig.replicas import all_serve, cut_power, fit_power, flip_row, number
from rig.verdict import CONTROL, run, until, within


def test():
    old = release("0.6")
    net = Group(program=old)
    hub, field = net.offices
    *damaged, sound = net.members[::-1] if CONTROL else net.members
    until(lambda: all(it.get("/v1/status")["group"]["failures_to_spare"] for it in net.members), 90, "none can fail")
    field.stop()
    sent = {hub.insist(field, body): body for body in (b"queued %d" % nth for nth in range(20))}
    net.down()
    fit_power(*net.members)
    for member in net.members:
        member.launch(old)
    all_serve(net)
    for _ in range(3):
        last = hub.batch(field, [({}, b"note")] * 100)[-1]
    until(lambda: all(it.message(last) for it in net.members), 60, "a member lacks the last note")
    for member in net.members:
        member.signal(SIGKILL)
    for member in net.members:
        member.kill()
        cut_power(member)
        member.env = {}
    for member in damaged:
        flip_row(member, f"SELECT row FROM keys WHERE ord = {5 + number(member)}")
    for node in net.relays + net.members:
        node.launch(PROGRAM)
    all_serve(net)

    def refused():
        return [body for id, body in sent.items() if sound.try_send(field, body) != id]

    if not within(lambda: not refused(), 20, 1):
        return f"the sound member has lost a key, and refuses the repeat of {refused()}"


run(test)
