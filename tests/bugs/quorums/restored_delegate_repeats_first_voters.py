"""The delegate is restored from before the upgrade. It takes the step again, from the folder of an operator that has
added relays on one side of a cut, and those relays start with that file. Goma has had voters, so it must not believe
them. See rig/added_side.py.
"""

import shutil

from rig.added_side import leaks
from rig.mixed import Mixed
from rig.program import release
from rig.verdict import need, run


def test():
    net = Mixed(release("0.5"))

    def upgrade():
        net.upgrade(shutil.copytree("delegate", "restored"), *net.processes, *net.relays, "delegate")
        net.upgrade(*(f"{name}-new{number}" for name in net.relays for number in range(6)))

    def state_again():
        step = "delegate", "first-voters", "--dir", "restored", "--from", list(net.relays)[-1]
        need(net.json(*step).get("stated"), "the restored delegate knew of the first voters")
        net.cli("roster", "update", "--dir", list(net.relays)[-1], "restored")

    return leaks(net, before_cut=upgrade, before_start=state_again)


run(test)
