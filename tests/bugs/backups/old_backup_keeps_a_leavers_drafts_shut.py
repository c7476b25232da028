"""Drafts belong to one token (docs/page.md). One is revoked under 0.6, which marks its letters within an hour, or at
its next start. A successor restores a later backup, and gives the name to another person. A colleague keeps her own
draft.

--control: a backup of this version.
"""

import contextlib
import re
import sqlite3

from rig.keeping import query
from rig.mail import draft, items
from rig.network import Network
from rig.program import PROGRAM, must, release
from rig.verdict import CONTROL, run, until

RIGHTS = "--can", "send,read"


def documents(office):
    """A copy of a running office's database can be torn."""
    with contextlib.suppress(sqlite3.DatabaseError, FileNotFoundError):
        return query(office, "SELECT count(*) FROM documents")[0][0]


def test():
    old = PROGRAM if CONTROL else release("0.6")
    net = Network(2, 48, program=old)
    net.ready()
    (hub, field), drafts = net.offices, {}
    for name in "amina", "besa":
        hub.token = must("token", "create", "--dir", hub.dir, name, *RIGHTS, program=old)
        drafts[name] = draft(hub, [field], "three days of work")
    hub.stop()
    before = documents(hub)
    must("token", "revoke", "--dir", hub.dir, "amina", program=old)
    hub.token = (hub.dir / "token").read_text().strip()
    hub.program = old
    hub.start()
    until(lambda: CONTROL or documents(hub) == before + 1, 180, "the letter is not marked")
    must("backup", "--dir", hub.dir, "--out", net.home / "backup", program=old)
    hub.stop()
    net.down()

    successor, recovery, delegate = hub.at(net.home / "successor"), net.home / "recovery", net.keys / "delegate"
    recovery.write_text(must("key", "recovery", "--dir", hub.dir))
    key = re.search(r"[0-9a-f]{64}-[0-9a-f]{8}", must("init", "office", "--dir", successor.dir))[0]
    must("delegate", "succeed", "--dir", delegate, hub.name, "--key", key)
    must("roster", "update", "--dir", successor.dir, delegate)
    must("restore", "--dir", successor.dir, "--recovery-key", recovery, net.home / "backup")
    namesake, colleague = successor.scoped("amina", *RIGHTS), successor.resumed("besa", *RIGHTS)
    successor.configure(f'api = "{successor.address}"')
    successor.start()
    if items(namesake, "drafts"):
        return "a new token has the draft of one that was revoked before the backup"
    if [item["id"] for item in items(colleague, "drafts")] != [drafts["besa"]]:
        return "a token that was not revoked has lost its draft"


run(test)
