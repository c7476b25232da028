# Takes minutes.
"""A network that 0.5 made is upgraded. Added relays must give one side of a cut no quorum there either."""

from rig.added_side import leaks
from rig.mixed import Mixed
from rig.program import release
from rig.verdict import run


def test():
    net = Mixed(release("0.5"))

    def upgrade():
        net.upgrade(*net.processes)
        net.earlier = net.program("HQ")
        for office in ("HQ", "Goma", "Bunia"):
            net.ready(office)

    return leaks(net, upgrade)


run(test)
