"""Only one office is upgraded, and its disk then goes back. Its profile says so in a field that 0.7 does not know.
Relays and offices of 0.7 must store that profile and pass it on: they restart with it, use the mailbox that it names,
and give it back to a folder that has an older roster.

--control: the office only restarts, so it has no such field.
"""

import shutil

from rig.audit import audit
from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.program import must, release
from rig.verdict import CONTROL, need, run, until, within

OLD = release("0.7")


def test():
    net = Network(offices=3, relays=48, program=OLD)
    a, b, mailbox = net.offices
    for node in (b, mailbox, *net.relays):
        node.program = OLD
    a.restart()
    b.greet(a)
    a.stop()
    copy, old_roster = snapshot(a), (a.dir / "roster").read_bytes()
    a.start()
    b.greet(a)
    a.stop()
    if not CONTROL:
        roll_back(a, copy)
    a.start()
    until(lambda: CONTROL or a.get("/v1/audit/coverage")["whole_from"], 60, "its new store is not dated")
    rolled_back_at = a.get("/v1/audit/coverage")["rolled_back_at"]
    if bool(rolled_back_at) == CONTROL:
        return f"beside relays of 0.7, `rolled_back_at` is {rolled_back_at}"

    # The mailbox is named in the same profile, so mail is held only if 0.7 has taken that.
    a.use_mailbox(mailbox, b)
    net.down()
    (a.dir / "roster").write_bytes(old_roster)
    shutil.rmtree(a.data)
    net.start()
    if not within(lambda: a.get("/v1/audit/coverage")["whole_from"], 60):
        return "the office cannot sign its profile again"
    if a.get("/v1/audit/coverage")["rolled_back_at"] != rolled_back_at:
        return "nodes of 0.7 have lost the word of the rollback"
    for sender, recipient in (a, b), (b, a):
        id = sender.insist(recipient, b"after")
        if not within(lambda sender=sender, id=id: sender.state(id) == "delivered", 60):
            return f"mail from {sender} reads {sender.fate(id)}"
    must("roster", "export", "--dir", b.dir, "roster", program=OLD)
    must("audit", "export", "--dir", a.dir, "--out", "export")
    need(audit("export")["verdict"] == ("cannot_tell" if CONTROL else "fails"), "the verdict is wrong")


run(test)
