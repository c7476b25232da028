# Takes minutes.
"""A batch may have 10,000 parts, and an office whose members all run goes on (docs/api.md, docs/members.md).

Trigger: the members have 1 Mbit/s each way between them, and one gets a batch of 10,000 short notes.
Control: they have 4 Mbit/s.
"""

import contextlib

from rig.group import Group
from rig.strain import thin_lines
from rig.verdict import CONTROL, SetUpFailed, run, say, within


def test():
    net = Group(members=3, offices=2)
    net.ready()
    net.healthy()
    hub, field = net.offices
    field.stop()
    thin_lines(net.members, 4 if CONTROL else 1)
    parts = [({"Idempotency-Key": str(n), "Channel": "stock-reports"}, b"12 kg") for n in range(10_000)]
    # It may be refused.
    with contextlib.suppress(SetUpFailed):
        say(len(hub.batch(field, parts)), "are accepted")

    def accepts():
        return any(it.call("POST", f"/v1/messages?to={field}", b"note", timeout=8)[0] == 202 for it in net.members)

    if not within(accepts, 60):
        health = [member.call("GET", "/healthz")[0] for member in net.members]
        say(hub.cli("member list").out)
        return f"two minutes after the batch no member accepts a note, and /healthz gives {health}"


run(test)
