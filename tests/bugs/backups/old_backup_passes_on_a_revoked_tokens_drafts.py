"""Drafts belong to one token (docs/page.md). One is revoked under 0.6, and a backup is made at once. A successor
restores it, and gives the name to another person.

--control: a backup of this version.
"""

import re

from rig.network import Network
from rig.program import PROGRAM, must, release
from rig.verdict import CONTROL, run

DRAFT, STAFF = "a" * 32, ("amina", "--can", "send,read")


def test():
    old = PROGRAM if CONTROL else release("0.6")
    net = Network(2, 48, program=old)
    net.ready()
    hub, field = net.offices
    hub.token = must("token", "create", "--dir", hub.dir, *STAFF, program=old)
    hub.draft(field, DRAFT, "three days of work")
    must("token", "revoke", "--dir", hub.dir, "amina", program=old)
    must("backup", "--dir", hub.dir, "--out", net.home / "backup", program=old)
    net.down()

    successor, recovery, delegate = hub.at(net.home / "successor"), net.home / "recovery", net.keys / "delegate"
    recovery.write_text(must("key", "recovery", "--dir", hub.dir))
    key = re.search(r"[0-9a-f]{64}-[0-9a-f]{8}", must("init", "office", "--dir", successor.dir))[0]
    must("delegate", "succeed", "--dir", delegate, hub.name, "--key", key)
    must("roster", "update", "--dir", successor.dir, delegate)
    must("restore", "--dir", successor.dir, "--recovery-key", recovery, net.home / "backup")
    if "amina" in successor.tokens():
        if not successor.cli("token create", *STAFF).returncode:
            return "a suspended token gives way to a namesake unasked"
        must("token", "revoke", "--dir", successor.dir, "amina")
    namesake = successor.scoped(*STAFF)
    successor.configure(f'api = "{successor.address}"')
    successor.start()
    if b"three days" in namesake.call("GET", f"/v1/mail/{DRAFT}")[1]:
        return "a new token opens the draft of one that was revoked before the backup"


run(test)
