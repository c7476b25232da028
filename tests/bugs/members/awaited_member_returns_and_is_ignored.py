"""docs/members.md: "Disks from before the office grew wait for the members that were added since". `member list` says
that such a member "has later mail. Start it".

The disks of three stopped members are copied. They start, a fourth is added, and it accepts a note. The three then
return on those copies, and the fourth starts with them. All four must serve, and know the note.

--control: the three are only paused for the copy, so the office has not started anew since.
"""

from signal import SIGCONT, SIGSTOP

from rig.disks import roll_back, snapshot
from rig.group import Group
from rig.replicas import one_line
from rig.verdict import CONTROL, run, say, until, within


def test():
    net = Group()
    net.healthy()
    (hub, field), first = net.offices, list(net.members)
    for member in first:
        member.signal(SIGSTOP) if CONTROL else member.stop()
    old = [snapshot(member) for member in first]
    for member in first:
        member.signal(SIGCONT) if CONTROL else member.launch()
    net.healthy()
    added = net.add()
    net.healthy()
    field.stop()
    note = added.insist(field, b"later")
    for member in reversed(net.members):
        member.stop()
    added.launch()
    for member, copy in zip(first, old, strict=True):
        roll_back(member, copy)
        member.launch()
    until(hub.serves, 90, "the office does not serve")
    if not within(lambda: added.serves() and hub.state(note), 20):
        say("doctor:", one_line(hub.cli("doctor").out))
        say("the fourth:", added.last_words())
        status, listing = hub.call("GET", f"/v1/messages/{note}")[0], one_line(hub.cli("member list").out)
        return f"the fourth is back, and the old disks serve without it. Its note gives {status}: {listing}"


run(test)
