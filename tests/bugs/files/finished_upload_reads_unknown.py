"""A client repeats the last PATCH of an upload while the first try is still at work. It must never get 404, on which
a tus client sends the whole file again.

--control: each try waits for the one before.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import tus
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    net.ready()
    (a, b), body, pool = net.offices, os.urandom(32 * MIB), ThreadPoolExecutor(1 if CONTROL else 16)
    b.stop()
    for round in range(8):
        path, tries = tus.create(a, b, len(body), Idempotency_Key=f"k{round}"), []
        need(tus.patch(a, path, 0, body[:-1])[0] == 204, "the first PATCH is refused")
        while not any(it.done() and it.result()[0] == 204 for it in tries):
            need(len(tries) < 10_000, "no last PATCH succeeds")
            tries.append(pool.submit(tus.patch, a, path, len(body) - 1, body[-1:]))
            time.sleep(0.01)
        statuses, id = {it.result()[0] for it in tries}, tus.call(a, "HEAD", path)[1]["Message-Id"]
        if 404 in statuses:
            return f"a PATCH gets 404 for an upload that has become {id}"
        need(a.call("DELETE", f"/v1/messages/{id}")[0] == 200, "it is no message")


run(test)
