"""docs/promises.md: the promises hold when "a page or body is damaged", and an office of one machine loses mail only
with "more bad pages than its parity mends". docs/members.md: an office of one "is a plain office".

An office of three shrinks to one, and accepts ten notes for an office that is off. It is stopped, and one sector of
`store.db` goes bad. It is started, and repaired if it does not serve. All notes must arrive.

--bit: only one bit flips, in a note's row.
--control: an office of one machine that never had members, with the same damage.
"""

import os
import sys

from rig.disks import root_page, zero_database
from rig.group import Group
from rig.office import digest
from rig.program import must
from rig.replicas import flip_row, one_line
from rig.verdict import CONTROL, run, say, within


def test():
    net = Group(members=1 if CONTROL else 3)
    hub, field = net.offices
    net.ready()
    if not CONTROL:
        net.healthy()
        for number in "32":
            must("member", "remove", number, "--dir", hub.dir)
        del net.members[1:]
    field.greet(hub)
    field.stop()
    sent = {hub.insist(field, body): digest(body) for body in (os.urandom(100) for _ in range(10))}
    hub.stop()
    if "--bit" in sys.argv:
        flip_row(hub, "SELECT row FROM sent ORDER BY ord DESC LIMIT 1")
    else:
        zero_database(hub, root_page(hub, "sent") + 3584, 512)
    hub.launch()

    def serves():
        return within(lambda: hub.serves() or hub.is_dead(), 30) and hub.serves()

    for flags in [], ["--lose-mail"]:
        if serves():
            break
        hub.stop()
        done = hub.cli("repair", *flags)
        say("repair", *flags, "exits", done.returncode, one_line(done.out + done.err))
        hub.launch()
    if not serves():
        return f"no start or repair brings back the office or its {len(sent)} notes: {hub.last_words()[-170:]}"
    if missing := net.deliver(field, sent, 30):
        return f"of {len(sent)} accepted notes, these never arrive: {missing}"


run(test)
