"""`backup` says "Wrote and verified" of a copy in which queued mail and a draft cannot be read, and gives no sign of
that.

--control: the disk is not damaged.
"""

import os

from rig.network import Network
from rig.program import cli, must
from rig.verdict import CONTROL, run, within


def test():
    net = Network(offices=2)
    a, away = net.offices
    a.ready()
    away.stop()
    sent = {a.send(away, body): body for body in (os.urandom(20000) for _ in range(10))}
    a.draft(away, "a" * 32, "three days of work " * 500)
    a.stop()
    if not CONTROL:
        with open(a.data / "bodies", "r+b") as bodies:
            bodies.truncate(100000)
    a.start()
    a.ready()
    done = cli("backup", "--dir", a.dir, "--out", net.home / "office.backup")
    said = (done.stdout + done.stderr).decode()
    print(done.returncode, said, "doctor exits", cli("doctor", "--dir", a.dir).returncode)
    if done.returncode != 0 or "damaged" in said or "corrupt" in said:
        return None
    a.stop()
    (a.data).rename(a.dir / "data.old")
    must("restore", "--dir", a.dir, net.home / "office.backup")
    a.start()
    away.start()
    within(lambda: all(a.state(id) in ("delivered", "failed") for id in sent), 30, 0.5)
    lost = [id for id, body in sent.items() if away.call("GET", f"/v1/inbox/{id}")[1] != body]
    has_draft = b"three days" in a.call("GET", "/v1/mail/" + "a" * 32)[1]
    if lost or not has_draft:
        return (
            f"the verified backup lacks {len(lost)} of {len(sent)} queued "
            f"messages{'' if has_draft else ', and the draft'}"
        )


run(test)
