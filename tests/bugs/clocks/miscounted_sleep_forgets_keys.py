"""A repeat under the same key gives no second message until 24 hours after the first has settled (docs/api.md), also
when clocks are wrong (docs/promises.md).

A laptop's report is collected. Its hardware clock then adds two days to a short sleep, and the send is repeated.

--control: the sleep is measured rightly.
"""

import signal

from rig.times import DAY, World
from rig.verdict import CONTROL, run, until


def test():
    net = World(offices=2)
    laptop, hq = net.offices
    first = laptop.insist(hq, b"pay 500")
    until(hq.drain, 60, "the report does not arrive")
    laptop.await_state(first, "collected")

    laptop.signal(signal.SIGSTOP)
    if not CONTROL:
        net.skew(laptop, 2 * DAY)
        net.add_uptime(laptop, 2 * DAY)
    laptop.signal(signal.SIGCONT)
    # Its store then has the new running time.
    note = laptop.insist(hq, b"awake")
    until(lambda: hq.drain() or laptop.state(note) == "collected", 120, "no mail moves after the sleep")
    laptop.await_state(note, "collected")

    again = laptop.insist(hq, b"pay 500")
    if again != first:
        laptop.await_state(again, "delivered")
        return f"within minutes, the repeat is a second message: {first}, and then {again}"


run(test)
