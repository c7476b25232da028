"""An office with an uplink of 128 kbit/s works through its inbox, and rejects one form a second. A report of 40 KB,
which takes about 10 s on that line, must still arrive meanwhile.

--control: it collects the forms.
"""

import os
import time

from rig.network import Network
from rig.verdict import CONTROL, run, say


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    ids = a.batch(b, [({}, b"a form")] * 45)
    a.await_state(ids[-1], "delivered")
    b.restart("uplink_kbit_s = 128")
    a.greet(b)

    def handle(id):
        b.json("POST", "/v1/collect", {"ids": [id]} | ({} if CONTROL else {"rejected": "no"}))
        time.sleep(1)  # The reader's work on the next.

    handle(ids[0])
    report = b.send(a, os.urandom(40_000))
    for seconds, id in enumerate(ids[1:], 1):
        handle(id)
        if b.state(report) == "delivered":
            return say(f"the report took {seconds} s")
    return f"beside one rejection a second, a report has not arrived in {seconds} s, and reads {b.fate(report)}"


run(test)
