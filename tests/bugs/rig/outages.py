"""Operators that go while mail is under way."""

import json
from signal import SIGKILL

from .verdict import until


def lose_operators(net, places, how=SIGKILL):
    """Signals each relay of the operators at these places, in the order of their names."""
    operators = [relay["operator"] for relay in json.loads((net.home / "net" / "nodes.json").read_text())["relays"]]
    lost = {sorted(set(operators))[place] for place in places}
    for relay, operator in zip(net.relays, operators, strict=True):
        if operator in lost:
            relay.signal(how)


def await_keyed(sender, id):
    until(lambda: sender.message(id).get("exposure"), 60, "the message is not keyed", 0.01)


def rescues(sender):
    """How many its audit lists."""
    return sum(len(entry.get("rescues", [])) for entry in sender.get("/v1/audit").get("ledgers", []))
