"""docs/encryption.md, for the successor of an office of members: if there is no backup, "move `data/group` aside, and
`key adopt` takes what that member has". The office had five members, so each holds only some of the mail.

--control: it had two, so each holds all.
"""

import re
import shutil

from rig.group import Group
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Group(2 if CONTROL else 5)
    hub, field = net.offices
    net.ready()
    field.stop()
    sent = [member.insist(field, b"note %d" % number) for number, member in enumerate(net.members * 5)]
    for member in net.members:
        member.stop()
    survivor = min(net.members, key=lambda member: (member.data / "bodies").stat().st_size)

    successor, recovery, delegate = hub.at(net.home / "successor"), net.home / "recovery", net.keys / "delegate"
    recovery.write_text(must("key", "recovery", "--dir", hub.dir))
    key = re.search(r"[0-9a-f]{64}-[0-9a-f]{8}", must("init", "office", "--dir", successor.dir))[0]
    must("delegate", "succeed", "--dir", delegate, hub.name, "--key", key)
    must("roster", "update", "--dir", successor.dir, delegate)
    shutil.copytree(survivor.data, successor.data, dirs_exist_ok=True)
    (successor.data / "group").rename(net.home / "aside")
    done = successor.cli("key adopt", "--recovery-key", recovery)
    if done.returncode:
        return f"`key adopt` takes nothing: {done.err}"
    if not CONTROL and "read as damaged" not in done.err:
        return f"it does not say what is lacking: {done.err}"
    successor.configure(f'api = "{successor.address}"')
    successor.token = (successor.dir / "token").read_text().strip()
    successor.start()
    if unknown := [id for id in sent if not successor.message(id)]:
        return f"the successor does not know {unknown}"


run(test)
