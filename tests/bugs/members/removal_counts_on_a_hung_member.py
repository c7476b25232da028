"""docs/members.md: "`zone`, `tolerate` and `remove` are refused if too few members would then be running, with room,
for each message's copies", and the office "goes on" if a member's disk is hung.

One of three members has a hung disk, and has stopped serving. The removal of another must be refused, or mail must
go on.

--control: that member is killed instead.
"""

from rig.load import Load
from rig.program import spawn
from rig.verdict import CONTROL, need, run, until, within
from rig.zones import by_role, fit_hanging_disks, hang, marked_group, number, one_line


def test():
    net = marked_group(3, prepare=fit_hanging_disks)
    net.healthy()
    load, (leader,), (ailing, sound) = Load(net, streams=1), by_role(net, "leader"), by_role(net, "voter")
    ailing.kill() if CONTROL else hang(ailing)
    until(lambda: "2 of 3 members serving" in leader.cli("member list").out, 60, "all still serve")
    need(load.moves(), "no mail moves without that member")
    removal = spawn(leader.command("member remove", number(sound)))
    within(lambda: removal.poll() is not None, 25)
    if not load.moves(30):
        answer, said = leader.call("POST", "/v1/messages?to=office-2", b"x"), one_line(leader.cli("member list").out)
        return f"`member remove` exits {removal.poll()}, and no mail moves. A send gets {answer}. {said[:300]}"
    return load.finish()


run(test)
