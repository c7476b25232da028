"""A sender's ledger expires, and its recipient still remembers that message. The sender then starts with its link down,
so it cannot date what has expired, and exports. Checked with the recipient's export, the audit cannot tell. Nothing has
gone back, so it must not fail.

--control: its link is up, and it lacks nothing.
"""

import signal

from rig.audit import audit, causes
from rig.page_timers import serve, serve_until
from rig.program import must
from rig.times import DAY, World
from rig.verdict import CONTROL, need, run, until


def test():
    net = World(offices=2, ago=5 * DAY)
    a, b = net.offices
    a.restart("ledger_retention_days = 1")
    b.greet(a)
    id = a.send(b, b"expires")
    need(b.take(1, 30), "no mail")
    a.await_state(id, "collected")
    a.cli("roster export", "roster")
    for _ in range(4):
        net.go_on(DAY)
        net.add_monotonic(a, DAY)
        serve(net, a, 5)
    need(serve_until(net, a, lambda: a.call("GET", f"/v1/messages/{id}")[0] == 404), "the ledger does not expire")
    until(lambda: a.get("/v1/audit/coverage")["kept_from"], 60, "what has expired is not dated")
    a.stop()
    if not CONTROL:
        net.signal_relays(signal.SIGSTOP)
    a.start()
    until(lambda: bool(a.get("/v1/audit/coverage")["kept_from"]) == CONTROL, 60, "the link is not as it should be")
    for office in (a, b):
        must("audit", "export", "--dir", office.dir, "--out", office.name)
    found = causes(audit(a.name, b.name)) - {"unwitnessed"}
    if found != (set() if CONTROL else {"incomplete"}):
        return f"the audit of an office whose ledgers have only expired finds {found}"


run(test)
