"""A new relay joins through a seed, though every other relay in its roster has been replaced.

West has one relay, and never refreshes its roster. --control: it does.
"""

from rig.deployment import Deployment
from rig.joining import has_quorum
from rig.verdict import CONTROL, run, until, within

OTHERS = "north", "south", "east", "coast", "hills", "lakes"


def test():
    net = Deployment()
    net.found((*OTHERS, "west"), each=1)
    net.enrol("HQ")
    seed = net.address()
    net.cli("roster", "export", "--dir", "delegate", "seeds.roster")
    net.cli("network", "change-operator", "seeds.roster", "north", "--seed", seed)
    net.cli("network", "sign", "seeds.roster", "--dir", "root", "--yes")
    for folder in ("delegate", "west"):
        net.cli("roster", "update", "--dir", folder, "seeds.roster")
    net.run("HQ")

    def replace(operator, *more):
        new, address = f"{operator}-new", seed if operator == "north" else net.address()
        net.cli("operator", "replace", "--dir", operator, 0, "--relay-dir", new, "--address", address, *more)
        net.stop(net.relays[operator][0])
        net.relays[operator] = [new]
        net.start(new)
        return lambda: has_quorum(new)

    for operator in OTHERS:
        until(replace(operator, "--office", "HQ"), 60, f"{operator}'s new relay has no quorum")
    if CONTROL:
        net.cli("roster", "update", "--dir", "west", "north-new")
    if not within(replace("west"), 60, 0.5):
        return "after 60 s the new relay has not joined"


run(test)
