"""A claim's answer is lost. The members' disks are slow for a second, so the worker's first repeat times out, and it
repeats again. That must give what the first one's leases still hold (docs/api.md "Workers"; P63).

--control: the first repeat is left out.
"""

import json
import threading

from rig.disks import fit_switches, switch
from rig.network import stopped_network
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = stopped_network(2, 3)
    fit_switches(*net.members)
    net.start()
    a, b = net.offices
    for channel in "xy":
        b.await_state(b.send(a, b"note", f"&channel={channel}"), "delivered")

    def claim(key="k", timeout=30):
        status, answer = a.call("POST", "/v1/inbox/claim?limit=1&lease_s=600", timeout=timeout, Idempotency_Key=key)
        return [it["id"] for it in json.loads(answer)["messages"]] if status == 200 else None

    def stall(is_on):
        for member in net.members:
            switch(member, "stall_sync", is_on)

    lost = need(claim(), "nothing is claimed")
    stall(True)
    need(CONTROL or claim(timeout=0.5) is None, "the first repeat did not time out")
    threading.Timer(0.5, stall, [False]).start()
    got = until(claim, 30, "no repeat is answered")
    if got != lost:
        a.collect(*got)
        is_free = within(lambda: claim("another"), 10, 0.5)
        return f"the repeat got {got} and not {lost}, which {'is free' if is_free else 'waits out its lease'}"


run(test)
