"""A worker puts a message off for a day, since its database is down. The machine restarts, and the database is back.
The manual of 0.6: "A release with neither `claim` nor `delay_s` ends the delay". In 0.6 the restart did so too.

--control: the office does not restart.
"""

from rig.mail import deliver
from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2, relays=48)
    a, b = net.offices
    net.ready()
    ids = {"ids": [deliver(a, b, b"stock: 7")]}
    claim = b.json("POST", "/v1/inbox/claim")["messages"][0]["claim"]
    b.json("POST", f"/v1/inbox/release?claim={claim}&delay_s=86400", ids)
    if not CONTROL:
        b.restart()
    deliver(a, b, b"road closed", "&priority=urgent")
    for query in "", f"?claim={claim}":
        b.json("POST", f"/v1/inbox/release{query}", ids)
    if not b.json("POST", "/v1/inbox/claim?wait_s=5")["messages"]:
        return "a release gives 204 and ends nothing, so the channel's urgent mail waits for a day"


run(test)
