"""A recipient loses its disk after four operators of twelve have gone, so a delivered message needs a rescue. The audit
must count that rescue's ledger, and name it once two of its shares are put on one relay.
"""

import json
import os

from rig.files import has_whole
from rig.network import Network
from rig.outages import lose_operators
from rig.program import cli
from rig.verdict import run, within


def test():
    net = Network(offices=2, relays=96)
    net.ready()
    a, b = net.offices
    body = os.urandom(500_000)
    id = a.send(b, body)
    a.await_state(id, "delivered")
    lose_operators(net, range(4))
    b.wipe()
    if not within(lambda: has_whole(b, id, body), 100):
        return f"the message does not come again, and reads {a.fate(id)}"

    export, roster = net.home / "ledgers", net.home / "roster"
    a.cli("audit export", "--out", export, show=True)
    a.cli("roster export", roster, show=True)

    def report():
        return json.loads(cli("audit", "check", export, "--roster", roster, "--json").out)

    header, entry, *rest = export.read_text().splitlines()
    entry, sound = json.loads(entry), report()
    if sound["breaches"] or sound["ledgers"] != 1 + len(entry["rescues"]):
        return f"the audit of a sound rescue says {sound}"
    lanes = entry["rescues"][0]["ledger"]["lanes"]
    lanes[1] = lanes[0]
    export.write_text("\n".join([header, json.dumps(entry), *rest]) + "\n")
    if [breach["id"] for breach in report()["breaches"]] != [f"{id}-r1"]:
        return f"the audit of a faulty rescue says {report()}"


run(test)
