"""docs/encryption.md: a successor adopts `data`, and a token that it resumes keeps its drafts. That `data` is a
member's, from 0.7 and from this version. A token that was revoked must not be there to resume.
"""

import re
import shutil

from rig.group import Group
from rig.mail import draft, items
from rig.program import PROGRAM, must, release
from rig.verdict import run


def adopt(program):
    net = Group(program=program)
    net.ready()
    hub, field = net.offices
    amina, _ = (hub.scoped(name, "--can", "send,read", program=program) for name in ("amina", "leaver"))
    must("token", "revoke", "--dir", hub.dir, "leaver", program=program)
    written = draft(amina, [field], "Three days of work.")
    net.down()

    successor, recovery, delegate = hub.at(net.home / "successor"), net.home / "recovery", net.keys / "delegate"
    recovery.write_text(must("key", "recovery", "--dir", hub.dir))
    key = re.search(r"[0-9a-f]{64}-[0-9a-f]{8}", must("init", "office", "--dir", successor.dir))[0]
    must("delegate", "succeed", "--dir", delegate, hub.name, "--key", key)
    must("roster", "update", "--dir", successor.dir, delegate)
    shutil.rmtree(successor.data)
    hub.data.rename(successor.data)
    shutil.rmtree(successor.data / "group")
    must("key", "adopt", "--dir", successor.dir, "--recovery-key", recovery)
    if (listed := successor.tokens()) != {"amina": True}:
        return f"the successor's tokens are {listed}"
    must("token", "resume", "--dir", successor.dir, "amina")
    successor.configure(f'api = "{successor.address}"')
    successor.start()
    if [item["id"] for item in items(amina, "drafts")] != [written]:
        return "the token has lost its draft"
    successor.stop()


run(lambda: adopt(release("0.7")) or adopt(PROGRAM))
