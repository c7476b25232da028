"""Clients offer three members more mail than they can take.

--control: one client sends the same kind of mail, and waits for each answer.
"""

import os
import threading
import time

from rig.group import Group
from rig.office import MIB
from rig.verdict import CONTROL, run, say

MEMORY_MB = 40


def test():
    net = Group(offices=4)
    net.ready()
    net.healthy()
    before, body, end = [it.memory_mb("VmHWM") for it in net.members], os.urandom(MIB), time.monotonic() + 15

    def write(sender, to):
        for _ in range(12):
            if time.monotonic() < end:
                sender.call("POST", f"/v1/messages?to={to}", body)

    pairs = [(member, field) for member in net.members for field in net.offices[1:]]
    pairs += [(field, member) for member, field in pairs]
    clients = [threading.Thread(target=write, args=pair) for pair in (pairs[:1] if CONTROL else pairs * 8)]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    spans = [(start, it.memory_mb("VmHWM")) for start, it in zip(before, net.members, strict=True)]
    say(spans)
    for start, peak in spans:
        if peak - start > MEMORY_MB:
            return f"overload took a member from {start} MB to {peak} MB, with memory_mb = {MEMORY_MB}"


run(test)
