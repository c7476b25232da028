"""docs/api.md: "A request that gets a 503 or no answer may have been accepted." For any other 4xx than 408 and 409,
"fix what the text names".

A token is revoked while its program sends. What gets 401 must not arrive, or the program sends it a second time under
its next token's name.

--control: the program has stopped by then, and sends once more afterwards.
"""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run, until


def send_until_refused(program, to, accepted, stop):
    while True:
        key = os.urandom(8).hex()
        status = program.call("POST", f"/v1/messages?to={to}&subject={key}", b"pay 100", Idempotency_Key=key)[0]
        need(status in (202, 401), f"a send gets {status}")
        if status == 401:
            return key
        accepted.append(key)
        if stop.is_set():
            return None


def test():
    net = Network(2, 48)
    net.ready()
    (a, b), pool = net.offices, ThreadPoolExecutor(16)
    for round in range(5 if CONTROL else 100):
        program, accepted, stop = a.scoped(f"payroll-{round}", "--can", "send"), [], threading.Event()
        senders = [pool.submit(send_until_refused, program, b, accepted, stop) for _ in range(16)]
        until(lambda accepted=accepted: len(accepted) >= 16, 30, "nothing is accepted", 0.001)
        if CONTROL:
            stop.set()
            need(not any([it.result() for it in senders]), "a live token gets 401")
        must("token", "revoke", "--dir", a.dir, f"payroll-{round}")
        refused = {it.result() for it in senders} | {send_until_refused(program, b, accepted, stop)}
        for message in a.json("GET", "/v1/messages?order=newest&limit=100")["messages"]:
            if message["subject"] in refused:
                a.await_state(message["id"], "delivered")
                return f"at revocation {round + 1}, a send got 401 and was delivered"


run(test)
