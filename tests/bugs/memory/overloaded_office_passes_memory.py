# Expected to fail at times: overload took an office from
"""Clients offer an office of one machine more mail than it can take.

--control: one client sends the same kind of mail, and waits for each answer.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, say

MEMORY_MB = 16


def test():
    net = Network(3, 48)
    a, *others = net.offices
    a.restart(f"memory_mb = {MEMORY_MB}")
    for other in others:
        other.greet(a)
    start, body = a.memory_mb("VmHWM"), os.urandom(MIB)

    def write(pair):
        sender, to = pair
        id = sender.send(to, body, timeout=120)
        if CONTROL:
            sender.await_state(id, "delivered")

    pairs = [pair for other in others for pair in ((a, other), (other, a))]
    with ThreadPoolExecutor(1 if CONTROL else 64) as pool:
        list(pool.map(write, pairs * (3 if CONTROL else 64)))
    say(start, peak := a.memory_mb("VmHWM"))
    if peak - start > MEMORY_MB:
        return f"overload took an office from {start} MB to {peak} MB, with memory_mb = {MEMORY_MB}"


run(test)
