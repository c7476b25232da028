"""One member's disk fails its reads for a moment. A valid scoped token must not be told 401, which programs and the
page take to mean that it was revoked (P46, P55; docs/store.md: a failed read is 500).
"""

import json
import time

from rig.disks import fit_switches, switch
from rig.network import stopped_network
from rig.verdict import CONTROL, need, run, until


def test():
    net = stopped_network(offices=2, members=3)
    hub = net.members
    sick = hub[1]
    fit_switches(sick)
    net.start()
    s, made = hub[0].call("POST", "/v1/tokens", json.dumps({"name": "reader", "can": ["read"]}).encode())
    need(s in (200, 201), made)

    def ask():
        return sick.call("GET", "/v1/inbox", None, {"Authorization": "Bearer " + json.loads(made)["token"]})[0]

    need(ask() == 200, "the token does not work")
    answers = []
    for _ in range(10):
        hub[0].send(net.offices[1], b"any write, so that the next read goes to the disk")
        time.sleep(0.3)
        switch(sick, "fail_read", not CONTROL)
        answers.append(ask())
        switch(sick, "fail_read", False)
        until(lambda: ask() == 200, 30, "the token does not work afterwards")
    print(answers)
    if 401 in answers:
        return "a token that was never revoked got 401"


run(test)
