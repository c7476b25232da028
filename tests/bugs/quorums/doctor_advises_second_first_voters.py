# Takes minutes.
"""A network of 0.5 is upgraded to 0.6.0, whose relays inherit their voters with no statement, and then to this version.
One side of a later cut adds relays, and the delegate does as `doctor` says there. The network has long had voters, so
that must found no second quorum. See rig/added_side.py.
"""

import shutil

from rig.added_side import leaks
from rig.mixed import Mixed
from rig.program import PROGRAM, release
from rig.verdict import run, until


def test():
    net = Mixed(release("0.5"), states_voters=False)

    def upgrade_twice():
        nodes = list(net.processes)
        for program in (release("0.6"), PROGRAM):
            net.earlier = program
            for folder in nodes:
                net.stop(folder)
            for folder in nodes:
                net.start(folder)
            for folder in ("HQ", "Goma", "Bunia"):
                net.ready(folder)
        shutil.copytree("delegate", "copy")

    def follow_advice():
        until(lambda: net.status("Goma").get("name"), 60, "Goma did not start", 0.2)
        if "first-voters" in net.cli("doctor", "--dir", "Goma", must=False, show=True, timeout=200).out:
            net.cli("delegate", "first-voters", "--dir", "copy", "--office", "Goma", must=False, show=True, timeout=200)

    return leaks(net, before_cut=upgrade_twice, once_added=follow_advice)


run(test)
