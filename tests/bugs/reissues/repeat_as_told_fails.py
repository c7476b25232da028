"""`operator vacate` cannot write its file, and says "run the same command again". The same command then fails for
good, and the relay stays in the network. `replace --name` and `delegate rename` do likewise. Control: the folder
for --out is there from the start.
"""

import os

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, within


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("HQ")

    def relay(name):
        return any(r["name"] == name for r in net.json("roster", "show", "HQ")["relays"])

    cases = {
        "vacate": (["operator", "vacate", "--dir", "north", "north-1"], lambda: not relay("north-1")),
        "replace": (
            ["operator", "replace", "--dir", "south", "south-1", "--name", "south-51", "--relay-dir", "r51"],
            lambda: relay("south-51"),
        ),
        "rename": (
            ["delegate", "rename", "--dir", "delegate", "Goma", "Goma Nord"],
            lambda: net.office_in("HQ", "Goma Nord"),
        ),
    }
    bugs = []
    for what, (command, is_done) in cases.items():
        command += ["--office", "HQ", "--out", f"{what}/x.roster"]
        if CONTROL:
            os.mkdir(what)
        first = net.cli(*command, must=False, show=True)
        if first.returncode:  # the stick is plugged in, and the command repeated
            os.mkdir(what)
            net.cli(*command, must=False, show=True)
        if not within(is_done, 4, step=0.2):
            bugs.append(what)
    return bugs and f"repeated as told, these fail and are never published: {', '.join(bugs)}"


run(test)
