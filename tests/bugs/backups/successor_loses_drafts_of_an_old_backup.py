"""A scoped token that is resumed after a restore keeps its drafts (docs/operations.md). A successor restores a backup
of 0.6.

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
    must("backup", "--dir", hub.dir, "--out", net.home / "backup", program=old)
    net.down()

    successor, recovery, delegate = hub.at(net.home / "successor"), net.home / "recovery", net.keys / "delegate"
    recovery.write_text(must("key", "recovery", "--dir", hub.dir))
    key = re.search(r"[0-9a-f]{64}-[0-9a-f]{8}", must("init", "office", "--dir", successor.dir))[0]
    must("delegate", "succeed", "--dir", delegate, hub.name, "--key", key)
    must("roster", "update", "--dir", successor.dir, delegate)
    said = must("restore", "--dir", successor.dir, "--recovery-key", recovery, net.home / "backup")
    tokens = must("token", "resume", "--dir", successor.dir, *STAFF), (successor.dir / "token").read_text().strip()
    successor.configure(f'api = "{successor.address}"')
    successor.start()
    if not any(b"three days" in successor.call("GET", f"/v1/mail/{DRAFT}", token=token)[1] for token in tokens):
        return f"no token opens the draft, and `restore` said only: {said}"


run(test)
