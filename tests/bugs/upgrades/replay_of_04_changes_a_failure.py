"""Under 0.4, held mail for a revoked office is cancelled and fails, while one member is stopped. All are upgraded, and
another has lost its disk. The first must replay those entries as 0.4 applied them. --control: it is not stopped early.
"""

import shutil

from rig.group import Group
from rig.program import must, release
from rig.verdict import CONTROL, run, until, within


def test():
    old = release("0.4")
    net = Group(offices=3, program=old)
    (first, lost, behind), (_, away, mailbox) = net.members, net.offices
    away.stop()
    away.configure(f'mailbox = "{mailbox}"')
    away.start(old)
    net.ready()
    away.greet(first)
    away.stop()
    id = first.insist(away, b"held")
    first.await_state(id, "held")
    must("delegate", "revoke", "--dir", net.keys / "delegate", away.name, "--office", first.dir, program=old)
    if not CONTROL:
        behind.stop()
    until(lambda: first.call("DELETE", f"/v1/messages/{id}")[0] in (200, 202, 204), 30, "it was not cancelled")
    first.await_state(id, "failed")
    told = first.fate(id)
    for member in net.members:
        member.stop()
    shutil.rmtree(lost.data)
    for member in net.members:
        member.launch()
    if not within(lambda: all(member.serves() for member in net.members), 60) or behind.said("differ"):
        return f"a member has replayed the log of 0.4 to another outcome: {behind.last_words()}"
    if not within(lambda: all(member.fate(id) == told for member in net.members), 10):
        return f"mail that read {told} now reads {[member.fate(id) for member in net.members]}"


run(test)
