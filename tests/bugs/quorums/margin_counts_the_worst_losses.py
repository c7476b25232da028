"""The margin must hold whichever operators fail. Here the largest three have one owner, so a plan needs both of the
others. In a second network the largest has lost its votes with most of its relays, so a quorum needs all the others.
"""

import os
import signal

from rig.deployment import Deployment
from rig.verdict import run, until, within


def overstates(net, operator):
    def margin():
        return net.status("HQ")["margin"]["operators"]

    within(lambda: margin() == 0, 60, 0.2)
    said = margin()
    for relay in net.relays[operator]:
        net.stop(relay, signal.SIGKILL)
    until(lambda: margin() is None, 120, f"mail outlasts the loss of {operator}", 0.2)
    for folder in list(net.processes):
        net.stop(folder, signal.SIGKILL)
    return said != 0 and f"the margin was {said}, and mail stopped with the loss of {operator} alone"


def with_one_owner():
    net = Deployment()
    net.found(("north", "south", "east", "west", "centre"), 3)
    net.enrol("HQ")
    net.cli("roster", "export", "--dir", "delegate", "change.roster")
    for name in ("south", "east"):
        net.cli("network", "same-owner", "change.roster", "north", name)
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "delegate", "change.roster")
    net.run("HQ")
    return overstates(net, "west")


def with_lost_votes():
    net = Deployment()
    net.found(("large", "a", "b", "c"), 9)
    for name in "abc":
        for slot in range(3, 9):
            net.cli("operator", "vacate", "--dir", name, slot, must=False)
        del net.relays[name][3:]
        net.cli("roster", "update", "--dir", "delegate", name)
    net.enrol("HQ")
    net.run("HQ")
    for relay in net.relays["large"][3:]:
        net.stop(relay, signal.SIGKILL)
    return overstates(net, "c")


def test():
    bugs = []
    for case in (with_one_owner, with_lost_votes):
        os.mkdir(case.__name__)
        os.chdir(case.__name__)
        bugs.append(case())
        os.chdir("..")
    return "; ".join(filter(None, bugs))


run(test)
