"""A root chooses short shares while all relays and one office run 0.7, and then returns to full ones. Only upgraded
offices get short shares, and `exposure`, the page and the audit say which went how.
"""

import json
import os
from pathlib import Path

from rig.mail import draft, send_draft
from rig.mixed import Mixed
from rig.program import release
from rig.upgrade import client
from rig.verdict import need, run, until

NEW = "HQ", "Goma"
OFFICES = *NEW, "Old"


def choose(net, kind):
    net.cli("roster", "export", "--dir", "HQ", f"{kind}.roster")
    net.upgrade(f"{kind}.roster")
    net.cli("network", "set-policy", f"{kind}.roster", "--sharing", kind)
    net.cli("network", "sign", f"{kind}.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "HQ", f"{kind}.roster")
    version = net.json("roster", "show", f"{kind}.roster")["charter"]
    for name in OFFICES:
        until(lambda it=name: net.json("roster", "show", it).get("charter") == version, 60, f"{name} lags", 0.2)
        net.ready(name)


def carry(sender, to, size):
    """The kind of its sharings, or words for what went wrong."""
    body = os.urandom(size)
    id = client(sender).insist(to, body)
    if client(to).take(1, 90) != [(id, body)]:
        return f"{to} did not get {size} bytes from {sender}"
    return client(sender).get(f"/v1/messages/{id}")["exposure"].get("kind", "full")


def kinds(size):
    # The answer shows HQ what Goma now reads.
    if (first := carry("Goma", "HQ", 100)) not in ("full", "short"):
        return first
    return [carry("HQ", "Goma", size), carry("HQ", "Old", size), carry("Old", "HQ", size)]


def letters_kinds():
    """What the page says of a letter whose first copy goes in full shares, before and after the others collect it."""
    hq, readers = client("HQ"), [client("Old"), client("Goma")]
    send_draft(hq, id := draft(hq, readers, "To both."))

    def kind_once(state):
        def shown():
            item = hq.get(f"/v1/mail/{id}")
            return [it["state"] for it in item.get("deliveries", [])] == [state, state] and item["exposure"]

        return until(shown, 90, f"the letter is not {state}").get("kind")

    before = kind_once("delivered")
    need(all(it.take(1, 90) for it in readers), "the letter cannot be collected")
    return [before, kind_once("collected")]


def test():
    net = Mixed(release("0.7"), states_voters=False)
    net.found()
    for name in OFFICES:
        net.enrol(name)
    net.upgrade("root", *NEW)
    net.run(*OFFICES)
    for kind in "short", "full":
        choose(net, kind)
        for size in 100, 3_000_000:
            if (found := kinds(size)) != [kind, "full", "full"]:
                return f"under {kind} shares, {size} bytes went as {found}"
        if (found := letters_kinds()) != [kind, kind]:
            return f"under {kind} shares, the page says that a letter went as {found}"
    listed = [it["kind"] for it in client("HQ").get("/v1/audit")["ledgers"] if it["to"] == "Goma"]
    Path("HQ.audit").write_text(net.cli("audit", "export", "--dir", "HQ").out)
    net.upgrade("HQ.audit")
    report = json.loads(net.cli("audit", "check", "HQ.audit", "--roster", "full.roster", "--json", must=False).out)
    if listed != ["short"] * 3 + ["full"] * 3 or report["short"] < 2 or report["breaches"]:
        return f"the audit lists {listed}, and its check says {report}"


run(test)
