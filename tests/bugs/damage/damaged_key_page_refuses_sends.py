"""One sector of the table of idempotency keys is zeroed. The office starts, and refuses every keyed send for good."""

import collections
import json
import os
import time

from rig.disks import database_alone, lose_parity
from rig.network import Network
from rig.program import cli
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.ready()
    b.ready()
    for n in range(50):
        a.send(b, b"old", Idempotency_Key=f"old-{n}")
    need(len(b.take(50, 30)) == 50, "not delivered")
    time.sleep(1)
    a.stop()
    lose_parity(a)
    path = a.data / "store.db"
    with database_alone(path) as db:  # Only to find the page, and to have the log copied in.
        at = (db.execute("SELECT rootpage FROM sqlite_master WHERE name = 'keys'").fetchone()[0] - 1) * db.execute(
            "PRAGMA page_size"
        ).fetchone()[0]
    with open(path, "r+b") as file:
        if not CONTROL:
            os.pwrite(file.fileno(), bytes(512), at)
    a.launch()
    until(lambda: a.serves() or a.is_dead(), 20, "no start")
    if a.is_dead():
        return print("it refuses to start:", a.last_words())
    a.ready()
    answers = collections.Counter()
    for n in range(20):
        status, reply = a.call("POST", f"/v1/messages?to={b.name}", b"new", Idempotency_Key=f"new-{n}")
        answers[status, json.loads(reply).get("error")] += 1
        time.sleep(0.5)
    status, doctor = a.get("/v1/status"), cli("doctor", "--dir", a.dir)
    backup = cli("backup", "--dir", a.dir, "--out", f"{a.dir}.backup")
    print(
        dict(answers),
        "; can_send",
        status["can_send"],
        "; write_error",
        status["store"]["write_error"],
        "; doctor exits",
        doctor.returncode,
        "; backup exits",
        backup.returncode,
    )
    if answers[202, None] < 20:
        return f"the office started, and sends under new keys get {dict(answers)}"


run(test)
