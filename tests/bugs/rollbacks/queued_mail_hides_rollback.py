"""An office has 20 messages queued for one that is off, and is snapshotted as it runs. The other returns and collects
them. 35 s later the sender stops cleanly, and the snapshot is put back. Its audit must not pass without the ledgers
under which they left (P173, P174, P131).

--control: it has also accepted one message since the snapshot.
"""

import signal
import time

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.program import cli
from rig.verdict import CONTROL, need, run, say, until


def sharings(office):
    return {(it["id"], it["sharing"]) for it in office.get("/v1/audit")["ledgers"]}


def test():
    day = time.strftime("%F", time.gmtime())
    net = Network(offices=2, relays=48)
    a, b = net.offices
    b.greet(a)
    b.stop()
    first = a.send(b, b"first")
    until(lambda: a.fate(first)[1] == "recipient_unreachable", 60, "the recipient is not missed")
    ids = [a.send(b, b"secret") for _ in range(19)]
    a.signal(signal.SIGSTOP)
    copy = snapshot(a)
    a.signal(signal.SIGCONT)
    b.start()
    need(len(b.take(20, 60)) == 20, "no mail")
    if CONTROL:
        b.greet(a)
    time.sleep(35)
    before = sharings(a)
    a.stop()
    roll_back(a, copy)
    a.start()
    b.greet(a)
    time.sleep(5)
    a.cli("audit export", "--from", day, "--out", "export", show=True)
    a.cli("roster export", "roster")
    done = cli("audit", "check", "export", "--roster", "roster", show=True)
    say(a.get("/v1/status")["warnings"], a.get("/v1/audit/coverage"), a.fates(ids))
    missing = before - sharings(a)
    if missing and done.returncode == 0:
        return f"the audit passes without {len(missing)} ledgers; `store_rolled_back`: {a.said('store_rolled_back')}"


run(test)
