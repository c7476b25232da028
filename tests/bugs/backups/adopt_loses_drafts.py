"""docs/encryption.md gives a successor `restore` or `key adopt`. After the first, a scoped token that is resumed
keeps its drafts (docs/operations.md).

The successor adopts the former office's `data`. --control: it restores a backup.
"""

import re
import shutil

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run

DRAFT, STAFF = "a" * 32, ("amina", "--can", "send,read")


def test():
    net = Network(2, 48)
    net.ready()
    hub, field = net.offices
    hub.scoped(*STAFF).draft(field, DRAFT, "three days of work")
    must("backup", "--dir", hub.dir, "--out", net.home / "backup")
    net.down()

    successor, recovery, delegate = hub.at(net.home / "successor"), net.home / "recovery", net.keys / "delegate"
    recovery.write_text(must("key", "recovery", "--dir", hub.dir))
    key = re.search(r"[0-9a-f]{64}-[0-9a-f]{8}", must("init", "office", "--dir", successor.dir))[0]
    must("delegate", "succeed", "--dir", delegate, hub.name, "--key", key)
    must("roster", "update", "--dir", successor.dir, delegate)
    if CONTROL:
        said = must("restore", "--dir", successor.dir, "--recovery-key", recovery, net.home / "backup")
    else:
        shutil.rmtree(successor.data)
        hub.data.rename(successor.data)
        said = must("key", "adopt", "--dir", successor.dir, "--recovery-key", recovery)
    successor.configure(f'api = "{successor.address}"')
    successor.start()
    tokens = must("token", "resume", "--dir", successor.dir, *STAFF), (successor.dir / "token").read_text().strip()
    if not any(b"three days" in successor.call("GET", f"/v1/mail/{DRAFT}", token=token)[1] for token in tokens):
        return f"no token opens the draft, and the command said only: {said}"


run(test)
