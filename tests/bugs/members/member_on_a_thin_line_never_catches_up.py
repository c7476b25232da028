# Takes minutes.
"""A member that was stopped catches up and serves again (docs/members.md).

Trigger: it has missed 20,000 notes, and the members have 2 Mbit/s each way between them. The office is then idle.
Control: they have 4 Mbit/s.
"""

import time

from rig.group import Group
from rig.strain import carried_mb, thin_lines
from rig.verdict import CONTROL, need, run, say, until, within

NOTES, PATIENCE_S = 20_000, 100


def test():
    net = Group(members=3, offices=2)
    net.ready()
    net.healthy()
    (hub, field), late = net.offices, net.members[2]
    field.greet(hub)
    late.stop()
    ids = [id for _ in range(NOTES // 10_000) for id in hub.batch(field, [({}, b"note")] * 10_000)]
    until(lambda: field.metric("inbox_messages") == NOTES, 60, "the notes did not arrive")
    need(field.collect(*ids) == 204, "collecting failed")
    until(lambda: hub.metric("outbox_messages") == 0, 60, "the office has no receipts")
    thin_lines(net.members, 4 if CONTROL else 2)
    began = time.monotonic()
    late.launch()
    serves = within(late.serves, PATIENCE_S, 1)
    say(f"after {time.monotonic() - began:.0f} s the lines have carried {carried_mb():.1f} MB")
    if not serves:
        say(hub.cli("member list").out)
        return f"after {PATIENCE_S} s and {carried_mb():.0f} MB the member does not serve"


run(test)
