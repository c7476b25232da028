"""openapi.json: `GET /v1/messages?after=CURSOR` lists "in order of acceptance". docs/api.md: `state=failed` lists "what
needs sending again".

A program follows the sent mail by its cursor, and the office is restored from a backup. Mail that is accepted after
that must be listed, or the cursor be refused.

--control: only a restart.
"""

import shutil

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    net.ready()
    (a, b), backup = net.offices, net.home / "backup"
    must("backup", "--dir", a.dir, "--out", backup)
    a.await_state(a.batch(b, [({}, b"old")] * 10)[-1], "delivered")
    cursor = a.json("GET", "/v1/messages")["messages"][-1]["cursor"]
    a.stop()
    if not CONTROL:
        shutil.rmtree(a.data)
        must("restore", "--dir", a.dir, backup)
    a.start()
    a.ready()
    new = [a.insist(b, b"new %d" % number) for number in range(4)]
    for relay in net.relays:
        relay.kill()
    until(lambda: not a.can_send(), 30, "the office still has its links")
    new.append(a.insist(b, b"late", "&deadline_s=1"))
    a.await_state(new[-1], "failed")
    listed, failed = (a.get(f"/v1/messages?after={cursor}{only}").get("messages") for only in ("", "&state=failed"))
    if listed is not None and (hidden := set(new) - {it["id"] for it in listed}):
        return f"a cursor from before the restore hides {len(hidden)} of 5 new messages, and `failed` lists {failed}"


run(test)
