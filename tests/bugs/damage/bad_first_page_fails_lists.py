"""Promise: an office of one machine mends a bad page of its database as it meets it (docs/store.md).

Trigger: the first page of `store.db` goes bad while the office runs, and a client lists sent mail by state.
--control: no page goes bad.
"""

import random

from rig.disks import PAGE
from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    sender, recipient = Network(2, 48).offices
    recipient.greet(sender)
    sender.kill()
    sender.start()
    if not CONTROL:
        with open(sender.data / "store.db", "r+b") as file:
            file.write(random.Random(0).randbytes(PAGE))
    for state in "rejected", "failed", "waiting", "delivered", "overdue":
        status, answer = sender.call("GET", f"/v1/messages?state={state}&order=newest&limit=30")
        if status != 200:
            return f"a list of sound mail gives {status}: {answer.decode()}"


run(test)
