"""A worker claims with no key, as in the guide's example, and hangs up while a slow disk commits the claim. The office
knows that no answer has left, so the next worker must get the mail.

--control: the claim has a key, and the next worker repeats it.
"""

import time

from rig.disks import faulty
from rig.network import Network
from rig.verdict import CONTROL, need, run

CLAIM = "/v1/inbox/claim?lease_s=600"


def test():
    a, b = Network(offices=2, relays=48).offices
    a.await_state(id := a.send(b, b"note"), "delivered")
    a.stop()
    b.stop()
    b.start(**faulty(b.data, slow_ms=3000))
    key = {"Idempotency_Key": "k"} if CONTROL else {}
    need(b.call("POST", CLAIM, timeout=2, **key)[0] == 0, "the claim was answered in time")
    time.sleep(10)
    claimed = b.json("POST", f"{CLAIM}&wait_s=20", timeout=90, **key)["messages"]
    if [it["id"] for it in claimed] != [id]:
        return "mail waits out the lease of a worker that had hung up"
    if claimed[0]["attempts"] != 1:
        return "a claim that nobody saw counts as an attempt"


run(test)
