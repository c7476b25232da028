"""A batch of 10,000 messages under one key is collected. A day later its keys lapse, and the office must go on sending.

--control: the batch has no key.
"""

import time

from rig.times import HOUR, World
from rig.verdict import CONTROL, run, until

PARTS, NOTES, PATIENCE_S = 10_000, 100, 60


def test():
    net = World(offices=2)
    laptop, hq = net.offices
    hq.greet(laptop)
    form, kind = b"--edge\r\n\r\norder\r\n" * PARTS + b"--edge--", "multipart/mixed; boundary=edge"
    key = {} if CONTROL else {"Idempotency_Key": "k"}
    last = laptop.json("POST", f"/v1/batch?to={hq}", form, Content_Type=kind, **key)["messages"][-1]["id"]
    until(lambda: not hq.drain() and laptop.state(last) == "collected", 240, "the batch was not collected")
    net.run_on(laptop, 27 * HOUR)
    laptop.ready()
    end, accepted = time.monotonic() + PATIENCE_S, 0
    while accepted < NOTES and time.monotonic() < end:
        accepted += laptop.call("POST", f"/v1/messages?to={hq}&priority=urgent", b"evacuate")[0] == 202
    if accepted < NOTES:
        return f"while the keys lapse, only {accepted} urgent notes are accepted in a minute"
    if laptop.json("GET", "/v1/messages?key=k")["messages"]:
        return "the key has not lapsed"


run(test)
