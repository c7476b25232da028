"""A snapshot rolls a sender back, and the relays have forgotten it, as those do that are replaced. Its recipient is
off. By itself its export must be in doubt for that day, and pass for later days. It must fail when it is checked with
the recipient's. An export that was made before some mail left must pass too.

--control: the sender only restarts.
"""

import time
from pathlib import Path

from rig.audit import audit, causes, is_whole
from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run


def export(office, name, days_ahead=0):
    day = time.strftime("%F", time.gmtime(time.time() + days_ahead * 86400))
    must("audit", "export", "--dir", office.dir, "--from", day, "--out", name)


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
    alone = audit("sender")
    need(is_whole(alone), "the sender knows of its rollback")

    if alone["verdict"] != "cannot_tell":
        return "an export passes, though no relay could rule out a rollback"
    if audit("early", "later", "recipient")["verdict"] != "passes":
        return "an export fails for mail that is outside it"
    together = causes(audit("sender", "recipient"))
    if together != {"unwitnessed" if CONTROL else "fails"}:
        return f"the audit finds {together}, and the ledger is {'there' if CONTROL else 'lost'}"


run(test)
