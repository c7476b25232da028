"""`after_ms` is the time from a message's acceptance until its office learnt of each step (openapi.json).

Three members are off for two days. They start with no link, and with clocks that are a year behind. They accept a
note, and the link then returns.

--control: their clocks are right.
"""

from signal import SIGCONT, SIGSTOP

from rig.times import DAY, World
from rig.verdict import CONTROL, run


def test():
    net = World(offices=2, members=3)
    hq, field = net.offices
    net.signal_relays(SIGSTOP)
    for member in net.members:
        member.kill()
    net.go_on(2 * DAY)
    for member in net.members:
        member.lose_memory()
        net.skew(member, 0 if CONTROL else -365 * DAY)
        member.launch()
    id = hq.insist(field, b"a note")
    net.signal_relays(SIGCONT)
    hq.await_state(id, "delivered")
    if (told := hq.message(id)["after_ms"]["delivered"] / 1000) > 600:
        return f"`after_ms.delivered` is {told / DAY:.0f} days"


run(test)
