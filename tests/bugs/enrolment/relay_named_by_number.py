# Expected to fail: voided the relay named
"""An operator names its relays 1 to 6. `operator vacate 3` voids the relay named 4, and the one named 3 stays.
Control: they are named r1 to r6.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run


def test():
    net = Deployment()
    net.found()
    for i in range(6):
        net.cli(
            "operator",
            "replace",
            "--dir",
            "north",
            i,
            "--name",
            f"{'r' if CONTROL else ''}{i + 1}",
            "--relay-dir",
            f"new{i}",
        )

    def names():
        return {r["name"] for r in net.json("roster", "show", "north")["relays"]}

    before, meant = names(), "r3" if CONTROL else "3"
    net.cli("operator", "vacate", "--dir", "north", meant, must=False, show=True)
    gone = before - names()
    return gone - {meant} and f"`vacate {meant}` voided the relay named {gone}"


run(test)
