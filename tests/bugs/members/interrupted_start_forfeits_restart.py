"""One of three members is dead. Another is restarted, and once more before it has caught up. Its machine has not
rebooted, so it must serve. The third pauses, to hold the first start up. --control: that start is not interrupted.
"""

from signal import SIGCONT, SIGSTOP

from rig.group import Group
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group()
    dead, member, third = net.members
    net.healthy()
    dead.kill()
    member.insist("office-2", b"without the first")
    member.stop()
    third.signal(SIGSTOP)
    polls = member.said("Polling")
    member.launch()
    until(lambda: member.said("Polling") > polls, 60, "it does not start")
    if not CONTROL:
        member.stop()
        member.launch()
    third.signal(SIGCONT)
    words = not within(member.serves, 60 if CONTROL else 20) and f"the office stops: {third.cli('member list').out}"
    for it in net.members:
        it.kill()
        it.lose_memory()
    return words


run(test)
