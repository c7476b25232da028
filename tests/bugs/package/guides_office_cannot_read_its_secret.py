"""docs/deployment.md, step 4: `init office --key-file /media/stick/secret` with sudo, and then the unit, give a
running office.

Trigger: the stick or share has a file system with owners. The control gives the secret to the unit's user by hand.
"""

from rig.debian import OFFICE, UNIT, Machine, network, package
from rig.verdict import CONTROL, run


def test():
    network("Juba")
    with Machine() as machine:
        machine.install(package())
        machine.sh("mkdir /media/stick && mount --bind /media/stick /media/stick")
        machine.enrol("Goma", "--key-file /media/stick/secret")
        if CONTROL:
            machine.sh("chown splitmesh /media/stick/secret")
        if not machine.serves():
            machine.sh(f"ls -l /media/stick; splitmesh doctor --dir {OFFICE}", must=False, show=True)
            words = next(line for line in machine.journal(UNIT).splitlines() if line.startswith("splitmesh: "))
            return f"the office of the guide never starts: {words}"


run(test)
