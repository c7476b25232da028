"""CHANGELOG.md: the first start "needs as much free disk as `store.db` takes, and changes nothing without it".

Members of 0.6 lose power, and are upgraded with too little room, so all exit. 0.6 must then serve their mail again.

--control: they are stopped with SIGTERM.
"""

from signal import SIGKILL, SIGTERM

from rig.disks import fill, small_disk
from rig.group import Group
from rig.program import PROGRAM, release
from rig.replicas import all_serve, cut_power, fit_power
from rig.verdict import CONTROL, need, run, until, within


def test():
    old = release("0.6")
    net = Group(program=old)
    hub, field = net.offices
    net.down()
    fit_power(*net.members)
    for member in net.members:
        small_disk(member, 600)
        member.launch(old)
    all_serve(net)
    for _ in range(20):
        hub.batch(field, [({}, b"note")] * 500)
    id = hub.insist(field, b"last")
    for member in net.members:
        member.signal(SIGTERM if CONTROL else SIGKILL)
    for member in net.members:
        until(member.is_dead, 60, "a member does not stop")
        CONTROL or cut_power(member)
        member.env = {}
        fill(member, 1)
    for member in net.members:
        member.launch(PROGRAM)
    until(lambda: all(it.is_dead() for it in net.members), 60, "a member has not exited")
    need(all("No space left" in it.last_words() for it in net.members), "a member has another reason")
    for member in net.members:
        next(member.data.glob("filler-*")).unlink()
        member.launch(old)
    within(lambda: hub.message(id) or any(it.is_dead() for it in net.members), 90)
    if words := [it.last_words() for it in net.members if it.is_dead()]:
        return f"the earlier version no longer starts: {words}"
    need(hub.message(id), "the message is not listed")


run(test)
