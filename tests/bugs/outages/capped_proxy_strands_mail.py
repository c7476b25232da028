"""An office's proxy allows it 42 connections, of 120 relays. Mail is sent to it just after each of its restarts.

--control: the proxy has no limit.
"""

import os

from rig.network import Network
from rig.proxy import far_proxy
from rig.verdict import CONTROL, run, within


def test():
    a, b = Network(offices=2, relays=120).offices
    a.configure(far_proxy(7599, 0, None if CONTROL else 42))
    for _ in range(12):
        a.restart()
        ids = [b.send(a, os.urandom(size)) for size in (10, 5000, 70000)]
        if not within(lambda: all(b.state(id) == "delivered" for id in ids), 160):
            return f"mail reads {b.fates(ids)}, though all relays are up"


run(test)
