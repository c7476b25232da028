"""One member refuses a send since the outbox is full. All mail is then cancelled at another, which accepts more. The
first must not go on saying that the outbox is full (P181).

--control: nothing is refused.
"""

import os

from rig.network import stopped_network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within


def test():
    net = stopped_network(offices=2, members=3)
    (first, second, _), away = net.members, net.offices[1]
    for member in net.members:
        member.configure("outbox_mb = 4")
    net.start()
    away.stop()
    ids = [first.insist(away, os.urandom(MIB)) for _ in range(3)]
    need(CONTROL or first.call("POST", f"/v1/messages?to={away}", os.urandom(2 * MIB))[0] == 507, "it was accepted")
    need(first.get("/v1/status")["store"]["outbox_full"] != CONTROL, "the status does not tell")
    for id in ids:
        second.json("DELETE", f"/v1/messages/{id}")
    second.insist(away, b"note")
    if not within(lambda: not first.get("/v1/status")["store"]["outbox_full"], 20):
        return "a member says that the outbox is full, and it has one note"


run(test)
