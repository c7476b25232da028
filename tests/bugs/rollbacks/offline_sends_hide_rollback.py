"""A running office is snapshotted, sends 20 messages, and is stopped cleanly. The snapshot is put back. It starts while
its line is down, accepts 20 new messages, and then gets its line. It must notice (P131), and its audit must not pass
without the 20 ledgers (P173, P174).

--control: it accepts only 19.
"""

import signal
import time

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.program import cli
from rig.verdict import CONTROL, need, run, say


def test():
    day = time.strftime("%F", time.gmtime())
    net = Network(offices=2, relays=48)
    a, b = net.offices
    b.greet(a)
    a.signal(signal.SIGSTOP)
    copy = snapshot(a)
    a.signal(signal.SIGCONT)
    ids = [a.send(b, b"secret") for _ in range(20)]
    need(len(b.take(20, 30)) == 20, "no mail")
    time.sleep(35)
    a.stop()
    roll_back(a, copy)
    net.signal_relays(signal.SIGSTOP)
    a.start()
    new = [a.send(b, b"new") for _ in range(19 if CONTROL else 20)]
    net.signal_relays(signal.SIGCONT)
    a.ready()
    need(len(b.take(len(new), 60)) == len(new), "no new mail")
    time.sleep(5)
    a.cli("audit export", "--from", day, "--out", "export", show=True)
    a.cli("roster export", "roster")
    done = cli("audit", "check", "export", "--roster", "roster", show=True)
    say(a.get("/v1/status")["warnings"], a.get("/v1/audit/coverage"))
    missing = set(ids) - {it["id"] for it in a.get("/v1/audit")["ledgers"]}
    if missing and done.returncode == 0:
        return f"the audit passes without {len(missing)} ledgers; `store_rolled_back`: {a.said('store_rolled_back')}"


run(test)
