"""docs/members.md: "`replace` and `remove` refuse a dead member that may have" the only copy of some mail. "If its disk
is gone for good, add `--lose-mail`."

Three members return on disks from before a fourth was added. That one is off, and alone has a later note. A plain
`member remove 4` must be refused, so that the office knows the note once the fourth is back.

--control: nobody asks for the removal.
"""

from signal import SIGCONT, SIGSTOP

from rig.disks import roll_back, snapshot
from rig.group import Group
from rig.replicas import all_serve
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group()
    net.healthy()
    (hub, field), first = net.offices, list(net.members)
    for member in first:
        member.signal(SIGSTOP)
    old = [snapshot(member) for member in first]
    for member in first:
        member.signal(SIGCONT)
    added = net.add()
    net.healthy()
    field.stop()
    note = added.insist(field, b"later")
    for member in reversed(net.members):
        member.stop()
    for member, copy in zip(first, old, strict=True):
        roll_back(member, copy)
        member.launch()
    until(lambda: "before member 4 was added" in hub.cli("member list").out, 60, "they do not wait for the fourth")
    is_removed = not CONTROL and hub.cli("member remove", "4", show=True).returncode == 0
    added.launch()
    net.members.pop()
    all_serve(net)
    if not within(lambda: hub.state(note), 10):
        how = "was removed without --lose-mail" if is_removed else "is back"
        return f"the fourth {how}, and an accepted note gives {hub.call('GET', f'/v1/messages/{note}')[0]}"


run(test)
