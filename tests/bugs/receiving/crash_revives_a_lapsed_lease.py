"""A worker dies, and its lease lapses at an idle office, so that `extend` gives 409. The office is killed and started.

--control: it is not.
"""

import time

from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    a, b = Network(offices=2, relays=48).offices
    b.greet(a)
    a.await_state(a.send(b, b"stock: 7"), "delivered")
    (entry,) = b.json("POST", "/v1/inbox/claim?lease_s=15")["messages"]
    time.sleep(16)
    extend = "POST", f"/v1/inbox/extend?claim={entry['claim']}"
    need(b.call(*extend)[0] == 409, "the lease has not lapsed")
    if not CONTROL:
        b.kill()
        b.start()
    if not b.json("POST", "/v1/inbox/claim")["messages"]:
        return f"a lease that had lapsed holds its mail again, and `extend` gives {b.call(*extend)[0]} after 409"


run(test)
