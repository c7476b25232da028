"""rollbacks/queued_mail_hides_rollback.py for an office of three members on one host. It has 20 messages queued for an
office that is off, and the host is snapshotted. The other returns and collects them. 35 s later all stop cleanly, and
the snapshot is put back. The audit must not pass without the ledgers under which they left (P173, P174, P131).

--control: it has also accepted one message since the snapshot.
"""

import signal
import time

from rig.disks import roll_back, snapshot
from rig.group import Group
from rig.program import cli
from rig.verdict import CONTROL, need, run, say, until


def sharings(office):
    return {(it["id"], it["sharing"]) for it in office.get("/v1/audit")["ledgers"]}


def test():
    day = time.strftime("%F", time.gmtime())
    net = Group()
    a, b = net.offices
    net.healthy()
    b.greet(a)
    b.stop()
    first = a.send(b, b"first")
    until(lambda: a.fate(first)[1] == "recipient_unreachable", 60, "the recipient is not missed")
    ids = [a.send(b, b"secret") for _ in range(19)]
    for member in net.members:
        member.signal(signal.SIGSTOP)
    copies = [snapshot(member) for member in net.members]
    for member in net.members:
        member.signal(signal.SIGCONT)
    b.start()
    need(len(b.take(20, 60)) == 20, "no mail")
    if CONTROL:
        b.greet(a)
    time.sleep(35)
    before = sharings(a)
    for member in net.members:
        member.signal(signal.SIGTERM)
    for member, copy in zip(net.members, copies, strict=True):
        member.stop()
        roll_back(member, copy)
    net.start()
    b.greet(a)
    time.sleep(5)
    a.cli("audit export", "--from", day, "--out", "export", show=True)
    a.cli("roster export", "roster")
    done = cli("audit", "check", "export", "--roster", "roster", show=True)
    say(a.get("/v1/status")["warnings"], a.get("/v1/audit/coverage"), a.fates(ids))
    missing, warned = before - sharings(a), sum(it.said("store_rolled_back") for it in net.members)
    if missing and done.returncode == 0:
        return f"the audit passes without {len(missing)} ledgers; `store_rolled_back`: {warned}"


run(test)
