"""100 clients each ask POST /v1/inbox/bodies for 30,000 ids and read slowly. Control: 100 ids each."""

import http.client
import json
import os

from rig.mail import deliver
from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    b.stop()
    b.configure("memory_mb = 40")
    b.start()
    message, secret, links = (
        deliver(a, b, os.urandom(100_000), "&channel=reports"),
        b.scoped("reader", "--can", "read").token,
        [],
    )

    def peak():
        return b.memory_mb("VmHWM")

    before = peak()
    for _ in range(100):
        links.append(http.client.HTTPConnection(b.address, timeout=60))
        links[-1].request(
            "POST",
            "/v1/inbox/bodies",
            json.dumps({"ids": [message] * (100 if CONTROL else 30_000)}),
            {"Authorization": f"Bearer {secret}"},
        )
        links.append(links[-1].getresponse())
        need(links[-1].status == 200, "refused")
    print(before, "MB to", peak())
    if peak() - before > 150:
        return f"{before} MB to {peak()} MB, with memory_mb = 40"


run(test)
