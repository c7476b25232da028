"""A reader that lists an inbox part by part, each at any member."""

import json
from random import Random
from threading import Event
from time import monotonic

from clients import call
from history import History, Sweep
from processes import Office

LIMIT = 1000


def sweep_parts(office: Office, history: History, seed: int, stop: Event) -> None:
    """Notes only the sweeps in which every part was answered to its end, and those that got an error."""
    random = Random(f"{seed} parts {office.name}")
    while not stop.wait(random.uniform(0, 1)):
        start, count, parts = monotonic(), random.choice([1, 2, 3, 7]), []
        for part in range(count):
            outcome, answer = call(office, "GET", f"/v1/inbox?part={part}/{count}&limit={LIMIT}")
            if outcome[3] != 200:
                history.sweeps.append(Sweep(*outcome, []))
                break
            if len(rows := json.loads(answer)["messages"]) == LIMIT:
                break
            parts.append({row["id"]: row["from"] for row in rows})
        else:
            history.sweeps.append(Sweep(start, monotonic(), office.name, 200, parts))
