"""On a full disk that refuses overwrites too, as ZFS and btrfs do, a send gets 507. It must not exist after a restart.

--control: the disk refuses one write, and takes those after it.
"""

import itertools

from rig.disks import faulty, roll_back, snapshot
from rig.keeping import LOGS
from rig.network import Network
from rig.office import digest
from rig.verdict import CONTROL, need, run, until


def test():
    # With relays, each of these many starts would have its first send wait for links.
    a, b = Network(2, 0).offices
    b.stop()
    a.stop()
    old = snapshot(a)
    refusals = 0
    for log, at in itertools.product(LOGS, range(1, 150, 3)):
        env = faulty(a.data, only=f"write {a.data}/{log}\n", kind="enospc" if CONTROL else "enospc+")
        roll_back(a, old)
        a.launch(**env, FAULT_AT=str(at))
        until(lambda: a.serves() or a.is_dead(), 60, "no start")
        answers = []
        while not a.is_dead() and len(answers) < 20 and set(answers) <= {202}:
            body = b"send %d" % len(answers)
            answers.append(a.call("POST", f"/v1/messages?to={b}", body, Idempotency_Key=digest(body))[0])
        a.stop()
        if 507 not in answers:
            continue
        refusals += 1
        a.start()
        if len(a.get("/v1/messages")["messages"]) > answers.count(202):
            repeated = a.try_send(b, body)
            fates = [(it["state"], it["reason"]) for it in a.get("/v1/messages")["messages"]]
            return f"the sends got {answers}; after a restart (repeated: {repeated}), it has {fates}"
        a.stop()
    need(refusals or CONTROL, "no send got 507")


run(test)
