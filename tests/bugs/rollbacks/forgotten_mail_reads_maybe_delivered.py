"""A sender is restored from a backup that has waiting mail. The recipient has since collected that, and mail in so many
other channels that it has forgotten it. One message is past its deadline, and another's channel has been used again.
A third is of a start that stopped cleanly.

--control: few other channels were used.
"""

import shutil
import time

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run, within

DEADLINE_S = 30


def test():
    net = Network(2, 48)
    a, b = net.offices
    b.greet(a)
    b.stop()
    ids = {"clean stop": a.send(b, b"report", "&channel=stop")}
    a.restart()
    a.ready()
    time.sleep(3)
    ids["deadline"] = a.send(b, b"report", f"&channel=deadline&deadline_s={DEADLINE_S}")
    ids["channel used again"] = a.send(b, b"report", "&channel=again")
    deadline = time.monotonic() + DEADLINE_S
    must("backup", "--dir", a.dir, "--out", net.home / "backup")
    b.start()
    need(len(b.take(3, 60)) == 3, "they did not arrive")
    for channel in *range(5 if CONTROL else 80), "again":
        other = a.send(b, b"note", f"&channel={channel}")
        need(b.take(1, 60), "a note did not arrive")
        a.await_state(other, "collected")
    time.sleep(max(0, deadline + 3 - time.monotonic()))
    a.stop()
    shutil.rmtree(a.data)
    must("restore", "--dir", a.dir, net.home / "backup")
    a.start()
    within(lambda: all(a.state(id) in ("collected", "failed") for id in ids.values()), 60)
    in_doubt = [case for case, id in ids.items() if a.message(id).get("maybe_delivered")]
    if wrong := {case: a.fate(id) for case, id in ids.items() if case not in in_doubt and a.state(id) != "collected"}:
        return f"collected mail reads {wrong}"
    if in_doubt:
        return f"collected mail reads `maybe_delivered`: {in_doubt}"


run(test)
