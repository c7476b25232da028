"""docs/operations.md: the socket unit must name the address of `api`, and "Installing the package sees to that for
the offices that exist."

Trigger: the settings of an office of 0.5 were saved with a byte order mark, which the office accepts. `api` is their
first line. The control has no mark.
"""

from rig.debian import OFFICE, UNIT, Machine, package
from rig.program import release
from rig.verdict import CONTROL, need, run


def test():
    with Machine() as machine:
        machine.install(package(release("0.5"), "43a7aa9"))
        root, delegate, operator = (
            machine.key(f"splitmesh key new --dir {it}") for it in ("root", "delegate", "north")
        )
        machine.sh(
            f"""set -e
            splitmesh network create net.roster --name T --root {root} --delegate {delegate}
            splitmesh network add-operator net.roster north --key {operator} --slots 1
            splitmesh network sign net.roster --dir root --yes
            splitmesh roster update --dir delegate net.roster"""
        )
        machine.enrol("HQ", "--api 0.0.0.0:7480")
        if not CONTROL:
            machine.sh(rf"sed -i '1s/^/\xef\xbb\xbf/' {OFFICE}/settings.toml")
        machine.sh(f"systemctl restart {UNIT}")
        need(machine.serves(), "0.5 does not start")
        machine.install(package())
        if not machine.serves():
            words = [line for line in machine.journal(UNIT).splitlines() if line.startswith("splitmesh: ")]
            return f"the office does not start after the upgrade: {words[-1:]}"


run(test)
