"""docs/api.md, of `sender_revoked`: "it may be a thief's. Have a person look at it." The drop folder sets such mail
aside.

A seized office sends a form and a report, and is revoked while they wait. The recipes of docs/applications.md then
start. Nothing may reach a server as if it were sound. Control: the office is not revoked, and all must arrive.
"""

import os
from pathlib import Path

from rig.connectors import serve, start_recipe
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(2, 48)
    net.ready()
    hq, seized = net.offices
    os.chdir(net.home)
    for channel in ("forms", "dhis2"):
        seized.send(hq, f'"forged {channel}"'.encode(), f"&channel={channel}")
    until(lambda: len(hq.inbox()) == 2, 60, "the mail did not reach the office")
    if not CONTROL:
        must("delegate", "revoke", seized, "--dir", net.keys / "delegate", "--office", hq.dir)
        until(lambda: all(entry["sender_revoked"] for entry in hq.inbox()), 60, "the mail is not marked")

    taken = []

    def answer(body, headers):
        if not any("revoked" in name.lower() for name in headers):
            taken.append(body)
        return 200, {"status": "SUCCESS", "importCount": {}}

    Path("netrc").write_text("machine 127.0.0.1 login a password b\n")
    for heading in ("A webhook", "A DHIS2 import"):
        start_recipe(heading, hq, URL=serve(answer), NETRC="netrc")
    within(lambda: not hq.inbox(), 15)
    if CONTROL:
        need(len(taken) == 2, "sound mail did not arrive")
    elif taken:
        return f"the servers were given {taken} with no mark, and {len(hq.inbox())} messages are left for a person"


run(test)
