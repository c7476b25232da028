"""An office restarts with its clock years slow, and then years fast, and accepts mail before it reaches a relay.

--control: its clock is right.
"""

from rig.clocks import faketime
from rig.dates import error_of_date
from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2, relays=48)
    a, b = net.offices
    b.greet(a)
    for wrong in "-2000d", "+2000d":
        a.stop()
        error = error_of_date(net, a, b, **faketime(FAKETIME="+0" if CONTROL else wrong))
        if abs(error) > 600:
            return f"with a clock at {wrong}, `sent_at` is wrong by {error:.0f} s"


run(test)
