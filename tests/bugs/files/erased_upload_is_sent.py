"""A client ends an upload while its last PATCH is under way. If it gets 204, the upload is erased and no message.

--control: it waits for the PATCH first.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import tus
from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    net.ready()
    (a, b), pool, kept = net.offices, ThreadPoolExecutor(), 0
    for round in range(400):
        path = tus.create(a, b, 6)
        last = pool.submit(tus.patch, a, path, 0, b"secret")
        last.result() if CONTROL else time.sleep(round % 20 / 10_000)
        status, id = tus.call(a, "DELETE", path)[0], last.result()[1]["Message-Id"]
        if status == 204 and id:
            return f"the DELETE gets 204, and the upload is sent as {id}"
        need(status == (409 if id else 204), f"the DELETE gets {status}")
        kept += status == 409
    if (sent := len(a.json("GET", "/v1/messages?limit=1000")["messages"])) != kept:
        return f"{kept} uploads were not erased, and {sent} are sent"


run(test)
