# Takes minutes.
"""Every node is upgraded while the network is whole, but the operators keep 0.5's command. The relays that they add
on one side of a later cut have never run 0.5, and must give it no quorum. See rig/added_side.py.
"""

from rig.added_side import leaks
from rig.mixed import Mixed
from rig.program import release
from rig.verdict import run


def test():
    net = Mixed(release("0.5"))

    def upgrade():
        added = (f"{operator}-new{number}" for operator in net.relays for number in range(6))
        net.upgrade(*net.processes, "delegate", *added)
        for office in ("HQ", "Goma", "Bunia"):
            net.ready(office)

    return leaks(net, upgrade)


run(test)
