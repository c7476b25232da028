"""docs/deployment.md: an operator's key is locked as step 1 asks, and its folder then serves joins under the unit.

Trigger: the answer is `--key-file`, on a stick or share with owners. The control gives the secret to the unit's user.
"""

import re

from rig.debian import REPO, Machine, package
from rig.verdict import CONTROL, run, within

FOLDER, UNIT = "/var/lib/splitmesh/operator", "splitmesh-operator@operator"


def test():
    with Machine() as machine:
        machine.install(package())
        machine.sh("mkdir /media/stick && mount --bind /media/stick /media/stick")
        key = machine.key(f"splitmesh key new --dir {FOLDER} --key-file /media/stick/secret")
        root, delegate = (machine.key(f"splitmesh key new --dir {it} --unlocked") for it in ("root", "delegate"))
        machine.sh(f"splitmesh network create net.roster --name T --root {root} --delegate {delegate}")
        machine.sh(f"splitmesh network add-operator net.roster north --key {key} --slots 6")
        machine.sh("splitmesh network sign net.roster --dir root --yes")
        machine.sh(machine.first_roster(FOLDER, "net.roster"))
        if CONTROL:
            machine.sh("chown splitmesh-operator /media/stick/secret")
        for line in re.findall(r"^sudo (.*splitmesh-operator.*)", (REPO / "docs/deployment.md").read_text(), re.M):
            machine.sh(line)
        if not within(lambda: "serving joins" in machine.journal(UNIT, 50), 60 if CONTROL else 15, 0.5):
            words = next(line for line in machine.journal(UNIT, 50).splitlines() if "secret" in line)
            return f"the operator's service of the guide never starts: {words}"


run(test)
