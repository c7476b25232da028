"""Every member has lost a page of its inbox. They must erase nothing, and name the member to repair. Once that is done,
the mail to send must arrive, and the lost message be reported.
--control: one member is sound, and nobody acts.
"""

import os
import re

from rig.disks import lose_parity, root_page, zero_database
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Group()
    first, other = net.offices
    net.ready()
    other.await_state(note := other.insist(first, b"note"), "delivered")
    other.stop()
    sent = {first.insist(other, body): digest(body) for body in (os.urandom(20_000) for _ in range(10))}
    for member in net.members:
        member.stop()
    for member in net.members[CONTROL:]:
        lose_parity(member)
        zero_database(member, root_page(member, "inbox"), 1024)
    for member in net.members:
        member.launch()
    if not CONTROL:
        until(lambda: all(it.said("database is damaged") for it in net.members), 60, "they met no damage")

        def advice():
            return re.search(
                r"member_damaged.*?stop member (\d).*?splitmesh repair", first.cli("doctor", "--json").out, re.S
            )

        if not (named := within(advice, 60, 0.5)) or any(it.serves() or it.is_dead() for it in net.members):
            return f"the members do not wait and say what to do: {first.cli('member list').out}"
        repaired = net.members[int(named[1]) - 1]
        repaired.stop()
        need("--lose-mail" in repaired.cli("repair").err, "the repair did not ask before it gave up mail")
        need((done := repaired.cli("repair", "--lose-mail")).returncode == 0, done.err)
        repaired.launch()
    if not within(lambda: all(member.serves() for member in net.members), 120):
        return f"the members do not come back: {first.cli('member list').out}"
    if lost := net.deliver(other, sent):
        return f"mail that no bad page held was lost: {lost}"
    if not within(lambda: first.inbox() or other.fate(note)[1] == "lost_by_recipient", 60):
        return f"the message that was given up is neither back nor reported: {other.fate(note)}"


run(test)
