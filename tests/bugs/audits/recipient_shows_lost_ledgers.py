"""A snapshot rolls a sender back, and the relays have forgotten it, as those do that are replaced.
Its recipient is off. By itself its export must fail for that day, and pass for later days. If the auditor waives that
doubt, it must still fail when it is checked with the recipient's.
An export that was made before some mail left must pass too.

--control: the sender only restarts.
"""

import time
from pathlib import Path

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.program import cli, must
from rig.verdict import CONTROL, need, run


def export(office, name, days_ahead=0):
    day = time.strftime("%F", time.gmtime(time.time() + days_ahead * 86400))
    must("audit", "export", "--dir", office.dir, "--from", day, "--out", name)


def check(*exports):
    return cli("audit", "check", *exports, "--roster", "roster", show=True)


def test():
    net = Network(offices=2, relays=48)
    a, b = net.offices
    b.greet(a)
    a.cli("roster export", "roster")
    export(a, "early")
    a.stop()
    copy = snapshot(a)
    a.start()
    id = a.send(b, b"secret")
    need(b.take(1, 60), "no mail")
    a.await_state(id, "collected")
    export(b, "recipient")
    b.stop()
    a.stop()
    if not CONTROL:
        roll_back(a, copy)
    for relay in net.relays:
        relay.kill()
        (relay.dir / "starts").unlink(missing_ok=True)
        relay.launch()
    a.start()
    a.ready()
    export(a, "sender")
    export(a, "later", days_ahead=2)
    need((id in Path("sender").read_text()) == CONTROL, "the ledger is not where it should be")
    need(check("sender", "--allow-unwitnessed").returncode == 0, "the sender knows of its rollback")

    if check("sender").returncode != 1:
        return "an export passes, though no relay could rule out a rollback"
    if [check("sender", f"--allow-unwitnessed={it.name}").returncode for it in (a, b)] != [0, 1]:
        return "a waiver does not hold for just the office that it names"
    if check("early", "later", "recipient").returncode != 0:
        return "an export fails for mail that is outside it"
    together = check("sender", "recipient", "--allow-unwitnessed")
    if (together.returncode == 0) != CONTROL:
        return f"the audit exits {together.returncode}, and the ledger is {'there' if CONTROL else 'lost'}"


run(test)
