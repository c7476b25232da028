"""A keyed bulletin leaves an office out. It is repeated while the sender's disk refuses writes, as under
a quota. The repeat must give the same id, and not an error that says that nothing has been accepted (P19, P56, P68).

--control: it left nobody out.
"""

import json
import time
from pathlib import Path

from rig.disks import faulty
from rig.network import Network
from rig.strain import fill_channels
from rig.verdict import CONTROL, need, run, say


def test():
    a, b, c = Network(offices=3, relays=48).offices
    quota = Path(f"{a.dir}.quota")
    c.stop()
    a.stop()
    a.start(**faulty(a.data, only="write", kind="enospc", **{"while": quota}))
    a.ready()
    if not CONTROL:
        fill_channels(a, c)
    request = "POST", "/v1/bulletins?channel=news", b"Evacuate.", {"Idempotency-Key": "k"}
    first = a.json(*request[:3], headers=request[3])
    need(bool(first.get("left_out")) != CONTROL, "the wrong offices are left out")
    need(b.take(1, 30), "not delivered")
    quota.touch()
    for _ in range(4):
        status, answer = a.call(*request)
        say(status, answer)
        if json.loads(answer).get("error") != "outcome_unknown" and json.loads(answer).get("id") != first["id"]:
            return f"the repeat of a delivered bulletin gets {status} {answer.decode()}"
        time.sleep(1)


run(test)
