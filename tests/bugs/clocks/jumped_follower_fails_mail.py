"""No deadline passes early, "whatever clocks, pauses and jammers do" (docs/promises.md). All the clocks of a follower
jump three hours ahead while requests wait for it. A note with a deadline of two hours waits for an office that is off.
It is a race between the follower's threads, so each follower jumps three times.

--control: nothing jumps.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

from rig.times import HOUR, World
from rig.verdict import CONTROL, run, until


def followers(net):
    rows = json.loads(net.members[0].cli("member list", "--json").out or '{"members": []}')["members"]
    found = [it for it, row in zip(net.members, rows, strict=False) if row["role"] != "leader"]
    return len(found) == 2 and all(row["phase"] == "serving" for row in rows) and found


def test():
    net = World(offices=2, members=3)
    office, away = net.offices
    away.stop()
    note = office.insist(away, b"a note", "&deadline_s=7200")
    # Its deadline is then in network time.
    time.sleep(30)
    for turn in range(6):
        follower = until(lambda: followers(net), 60, "no member leads")[turn % 2]
        follower.signal(SIGSTOP)
        with ThreadPoolExecutor(8) as pool:
            sends = [pool.submit(follower.try_send, away, b"more") for _ in range(8)]
            time.sleep(0.05)
            for move in (net.add_uptime, net.add_monotonic):
                move(follower, 0 if CONTROL else 3 * HOUR)
            follower.signal(SIGCONT)
        time.sleep(5)
        for id in filter(None, (it.result() for it in sends)):
            if (error := office.message(id).get("accepted_at", 0) - net.now()) > 60:
                return f"after jump {turn + 1}, `accepted_at` is {error:.0f} s ahead"
        if office.state(note) in ("overdue", "failed"):
            return f"after jump {turn + 1}, mail with a deadline of two hours reads {office.fate(note)}"


run(test)
