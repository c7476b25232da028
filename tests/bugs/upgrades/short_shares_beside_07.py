"""A root chooses short shares while all relays and one office run 0.7, and then returns to full ones. Only upgraded
offices get short shares, and `exposure` and the audit say which went how.
"""

import json
import os
from pathlib import Path

from rig.mixed import Mixed
from rig.program import release
from rig.upgrade import client
from rig.verdict import run, until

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
    listed = [it["kind"] for it in client("HQ").get("/v1/audit")["ledgers"] if it["to"] == "Goma"]
    Path("HQ.audit").write_text(net.cli("audit", "export", "--dir", "HQ").out)
    net.upgrade("HQ.audit")
    report = json.loads(net.cli("audit", "check", "HQ.audit", "--roster", "full.roster", "--json", must=False).out)
    if listed != ["short", "short", "full", "full"] or report["short"] < 2 or report["breaches"]:
        return f"the audit lists {listed}, and its check says {report}"


run(test)
