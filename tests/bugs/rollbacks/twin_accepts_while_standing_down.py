"""A copy of a running office starts, and a program that retries sends to it as soon as its API is up. The copy never
serves, so it must refuse (P132), or else its mail must arrive or fail (P3).

--control: the program sends 3 s later.
"""

import json
import time

from rig.lines import twin_of
from rig.network import stopped_network
from rig.proxy import far_proxy
from rig.verdict import CONTROL, run, until, within


def test():
    net = stopped_network(offices=2)
    a, r = net.offices[0], net.offices[1]
    b = twin_of(net, a)
    b.configure(far_proxy(7599, 0.1))  # So that linking takes as long as on a real line.
    net.start()
    b.start()
    time.sleep(3 if CONTROL else 0)
    t = time.monotonic()
    s, answer = b.call("POST", "/v1/messages?to=office-2", b"pay 100", timeout=40)
    print(s, answer[:150], f"after {time.monotonic() - t:.1f} s")
    until(lambda: b.said("standing_down"), 60, "the copy does not stand down")
    if s == 202:
        id = json.loads(answer)["id"]
        return (
            not within(r.inbox, 20)
            and f"the copy accepted a message, which is `{b.fate(id)}`, and the original has no record of it"
        )


run(test)
