"""`worst_coalition` is "the most shares that any coalition can see over all attempts" (docs/api.md).

A message is delivered. The root then records that two operators have one owner, and the audit names that message as a
breach. `exposure`, which `status ID` and the staff page draw, must not go on saying that the worst coalition is in the
cap.

--control: the charter changes in a way that tightens nothing.
"""

import os

from rig.network import Network
from rig.secrecy import MERGER, MORE_SLOTS, change_charter, check_audit
from rig.verdict import CONTROL, need, run


def test():
    net = Network(offices=2, relays=96)
    net.ready()
    a, b = net.offices
    id = a.send(b, os.urandom(200_000))
    a.await_state(id, "delivered")
    roster = change_charter(net, *MORE_SLOTS if CONTROL else MERGER)

    a.cli("audit export", "--out", net.home / "ledgers")
    breaches = check_audit(net.home / "ledgers", roster)[1]["breaches"]
    need(CONTROL or breaches, "the merger does not expose this message")
    exposure = a.message(id)["exposure"]
    a.cli("status", id, show=True)
    if breaches and exposure["worst_coalition"] <= exposure["z"]:
        told = f"`worst_coalition` reads {exposure['worst_coalition']} of {exposure['z']}"
        return f"the audit says '{breaches[0]['reason']}', and {told}"


run(test)
