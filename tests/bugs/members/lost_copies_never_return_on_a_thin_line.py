# Takes minutes.
"""After a member has lost its disk, the others make its copies again, and one more failure can be spared
(docs/copies.md).

Trigger: the inbox has four messages of 8 MiB, and the members have 10 Mbit/s each way between them.
Control: they have 20 Mbit/s.
"""

import os
import time

from rig.group import Group
from rig.office import MIB
from rig.strain import carried_mb, thin_lines
from rig.verdict import CONTROL, run, say, until, within

PATIENCE_S = 120


def test():
    net = Group(members=3, offices=2)
    net.ready()
    net.healthy()
    (hub, field), (_, second, third) = net.offices, net.members
    # So that the first and the third have the only copies.
    second.stop()
    for _ in range(4):
        field.send(hub, os.urandom(8 * MIB))
    until(lambda: hub.metric("inbox_messages") == 4, 60, "the mail did not arrive")
    thin_lines(net.members, 20 if CONTROL else 10)
    third.wipe()
    second.launch()
    until(lambda: second.serves() and third.serves(), 90, "the members did not return")
    began = time.monotonic()
    is_whole = within(lambda: net.listing()["failures_to_spare"] == 1, PATIENCE_S, 1)
    say(f"after {time.monotonic() - began:.0f} s the lines have carried {carried_mb():.0f} MB")
    if not is_whole:
        say(hub.cli("member list").out)
        return f"after {PATIENCE_S} s and {carried_mb():.0f} MB of copying, 32 MiB of mail still has one copy"


run(test)
