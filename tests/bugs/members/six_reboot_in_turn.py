"""One of six members is dead, and the others' machines restart in turn under load. --control: none is dead."""

from rig.group import Group
from rig.restarts import restart_in_turn
from rig.verdict import run


def test():
    net = Group(members=6)
    net.healthy(spare=2)
    return restart_in_turn(net, net.members[:1], reboots=True)


run(test)
