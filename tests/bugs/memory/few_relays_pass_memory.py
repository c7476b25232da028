# Expected to fail: took the sender from
"""A message of 8 MiB is sent over so few relays that its shares are many times its size.

--control: it is of 8 KiB.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, say, until


def test():
    net = Network(offices=2, relays=37)
    a, b = net.offices
    net.ready()
    before = a.memory_mb("VmHWM")
    id = a.send(b, os.urandom(8192 if CONTROL else 8 * MIB))
    until(lambda: a.state(id) == "delivered", 300, "not delivered", 0.5)
    peak = a.memory_mb("VmHWM")
    say(before, "MB before, and", peak, "MB at the peak")
    if peak - before > 60:
        return f"one message took the sender from {before} MB to {peak} MB, with memory_mb = 40"


run(test)
