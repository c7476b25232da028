"""A message may have up to 2 GiB, and a 503 `busy` passes if it is tried again (docs/api.md).

Trigger: three idle members have 10 Mbit/s each way between them, so a copy of 8 MiB takes 7 s.
Control: they have 40 Mbit/s.
"""

import os
import time

from rig.group import Group
from rig.office import MIB
from rig.strain import thin_lines
from rig.verdict import CONTROL, need, run, say

TRIES = 6


def test():
    net = Group(members=3, offices=2)
    net.ready()
    net.healthy()
    hub, field = net.offices
    thin_lines(net.members, 40 if CONTROL else 10)
    field.greet(hub)
    body = os.urandom(8 * MIB)
    for turn in range(TRIES):
        member, began = net.members[turn % 3], time.monotonic()
        status, answer = member.call("POST", f"/v1/messages?to={field}", body, timeout=60, Idempotency_Key="report")
        say(f"try {turn + 1} gets {status} after {time.monotonic() - began:.1f} s: {answer[:200]}")
        if status == 202:
            return None
        need(status == 503, "the refusal is another")
        # Until the line is idle again.
        time.sleep(8)
    doctor = hub.cli("doctor").returncode
    return f"{TRIES} tries to send 8 MiB all get 503, and `doctor` exits {doctor}"


run(test)
