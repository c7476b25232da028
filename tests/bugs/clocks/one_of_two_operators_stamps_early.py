"""No deadline passes early, "whatever clocks, pauses and jammers do" (docs/promises.md). In a network of two operators,
the clocks of one are two hours behind, and so is that of one relay of the other. Notes with a deadline of an hour
are accepted for an office that is off. The clocks are then set right.

--control: only the one operator's clocks are behind.
"""

import json
import time

from rig.times import HOUR, World
from rig.verdict import CONTROL, run, until, within


class TwoOperators(World):
    def up(self, *sizes, **options):
        return super().up(*sizes, "--operators", 2, **options)


def test():
    net = TwoOperators(offices=2, relays=80)
    a, b = net.offices
    listed = json.loads((net.home / "net" / "nodes.json").read_text())["relays"]
    own = [relay for relay, it in zip(net.relays, listed, strict=True) if it["operator"] == listed[0]["operator"]]
    slow = own + [relay for relay in net.relays if relay not in own][: 0 if CONTROL else 1]
    b.greet(a)
    a.stop()
    b.stop()
    for relay in slow:
        relay.stop()
        net.own_clocks(relay)
        net.skew(relay, -2 * HOUR)
        relay.launch()
    a.start()
    a.ready()
    began, ids = time.monotonic(), [a.insist(b, bytes([n]), "&deadline_s=3600") for n in range(8)]
    for relay in slow:
        net.skew(relay, 0)
    within(lambda: any(a.state(id) in ("failed", "overdue") for id in ids), 20)
    b.start()
    until(lambda: all(a.state(id) in ("delivered", "failed") for id in ids), 90, "the notes do not settle")
    if any(a.state(id) == "failed" for id in ids):
        return f"mail with a deadline of an hour reads {a.fates(ids)} after {time.monotonic() - began:.0f} s"


run(test)
