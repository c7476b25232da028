"""offline_sends_hide_rollback.py for an office of three members on one host. The host is snapshotted, the office
sends 20 messages and stops cleanly, and the snapshot is put back. It starts while its line is down, accepts 20 new
messages, is restarted, and gets its line. It must notice (P131), and its audit must not pass without the 20 ledgers
(P173, P174).

--control: it accepts only 19.
"""

import signal
import time

from rig.disks import roll_back, snapshot
from rig.group import Group
from rig.program import cli
from rig.verdict import CONTROL, need, run, say, until


def test():
    day = time.strftime("%F", time.gmtime())
    net = Group()
    a, b = net.offices

    def stop():
        for member in net.members:
            member.signal(signal.SIGTERM)
        for member in net.members:
            member.stop()

    def start():
        for member in net.members:
            member.launch()
        until(lambda: all(member.serves() for member in net.members), 60, "they do not serve")

    net.healthy()
    b.greet(a)
    for member in net.members:
        member.signal(signal.SIGSTOP)
    copies = [snapshot(member) for member in net.members]
    for member in net.members:
        member.signal(signal.SIGCONT)
    ids = [a.insist(b, b"secret %d" % n) for n in range(20)]
    need(len(b.take(20, 30)) == 20, "no mail")
    time.sleep(35)
    stop()
    for member, copy in zip(net.members, copies, strict=True):
        roll_back(member, copy)
    net.signal_relays(signal.SIGSTOP)
    start()
    new = [a.insist(b, b"new %d" % n) for n in range(19 if CONTROL else 20)]
    stop()
    start()
    net.signal_relays(signal.SIGCONT)
    a.ready()
    say("new mail that came:", len(b.take(len(new), 20)), a.fates(new))
    time.sleep(5)
    a.cli("audit export", "--from", day, "--out", "export", show=True)
    a.cli("roster export", "roster")
    done = cli("audit", "check", "export", "--roster", "roster", show=True)
    say(a.get("/v1/status")["warnings"], a.get("/v1/audit/coverage"))
    missing = set(ids) - {it["id"] for it in a.get("/v1/audit")["ledgers"]}
    if missing and done.returncode == 0:
        warned = sum(it.said("store_rolled_back") for it in net.members)
        return f"the audit passes without {len(missing)} ledgers; `store_rolled_back`: {warned}"


run(test)
