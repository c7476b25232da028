"""Five operators of twelve die, and so does the first office. A safe plan is left, but no quorum, so all mail stops.
The mail's reason, `fleet` and a relay's `doctor` must say so, and all be well again once the relays are back.

--control: only two operators die, and mail moves.
"""

import json

from rig.network import Network
from rig.program import cli, must
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=3, relays=120)
    first, observer, field = net.offices
    must("delegate", "observer", "--dir", net.keys / "delegate", observer.name, "--office", observer.dir)

    def troubles():
        offices = observer.get("/v1/fleet").get("offices", [])
        return [it["trouble"] for it in offices if it["name"] != first.name]

    until(lambda: troubles() == [None, None], 60, "the offices have not reported")
    operators = {it["name"]: it["operator"] for it in json.loads(must("roster", "show", field.dir, "--json"))["relays"]}
    lost = sorted(set(operators.values()))[: 2 if CONTROL else 5]
    dead = [relay for relay in net.relays if operators[relay.dir.name] in lost]
    living = next(relay for relay in net.relays if relay not in dead)
    for node in first, *dead:
        node.kill()
    if not CONTROL:
        until(lambda: field.get("/v1/status").get("rules_confirmed") is False, 150, "a quorum is left", 1)
        id = field.send(observer, b"stopped")
        if not within(lambda: field.fate(id) == ("waiting", "no_quorum"), 30):
            return f"mail that cannot leave reads {field.fate(id)}"
        if not within(lambda: troubles() == ["no_safe_plan"] * 2, 90):
            return f"`fleet` says: {observer.cli('fleet').out}"
        if (done := living.cli("doctor", "--json")).returncode == 0 or "no_quorum" not in done.out:
            return f"a relay's `doctor` exits {done.returncode}: {done.out}"
        for relay in dead:
            relay.launch()
    need(not CONTROL or field.send(observer, b"stopped"), "no send")
    if not observer.take(1, 120) or not within(lambda: troubles() == [None, None], 90):
        return f"with a quorum, `fleet` says: {observer.cli('fleet').out}"
    if not within(lambda: cli("doctor", "--dir", living.dir).returncode == 0, 60):
        return f"with a quorum, a relay's `doctor` says: {living.cli('doctor').out}"


run(test)
