"""One of three members is dead, and the others' processes restart in turn under load. After a reboot one must wait
instead, and say for whom and what to do. --control: none is dead.
"""

from rig.group import Group
from rig.restarts import restart_in_turn
from rig.verdict import CONTROL, run, within


def test():
    net = Group()
    dead, rebooted, third = net.members
    net.healthy()
    if (wrong := restart_in_turn(net, [dead], reboots=False)) or CONTROL:
        return wrong
    rebooted.kill()
    rebooted.lose_memory()
    rebooted.launch()
    advice = "waits to hear from member 1. Start member 1. If it is gone for good: splitmesh member replace 1"
    if not within(lambda: advice in third.cli("member list").out, 60) or rebooted.serves():
        return f"after a reboot, `member list` says: {third.cli('member list').out}"
    net.add(third, ("replace", "1", "--lose-mail"))
    if not within(rebooted.serves, 60):
        return "the advice does not end the wait"


run(test)
