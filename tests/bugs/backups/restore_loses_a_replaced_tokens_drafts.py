"""docs/operations.md: a token that is resumed after a restore keeps its drafts.

Under 0.7 the files are saved, Amina's link is replaced, and she writes a draft. The saved files are copied into the
folder, as `cp` does it, and a new backup is restored. --control: her token's file is deleted before that.
"""

import shutil

from rig.mail import draft, items
from rig.network import Network
from rig.program import must, release
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48, program=(old := release("0.7")))
    (a, b), safe, link = net.offices, net.home / "safe", ("amina", "--can", "send,read")
    net.ready()
    b.scoped(*link, program=old)
    safe.mkdir(0o700)
    shutil.copy(b.dir / "token-amina.toml", safe)
    must("token", "revoke", "--dir", b.dir, "amina", program=old)
    draft(b.scoped(*link, program=old), [a], "Half a report.")
    must("backup", "--dir", b.dir, "--out", net.home / "backup", program=old)
    net.down()
    b.data.rename(b.dir / "data.old")
    if CONTROL:
        (b.dir / "token-amina.toml").unlink()
    shutil.copytree(safe, b.dir, dirs_exist_ok=True)
    must("restore", "--dir", b.dir, net.home / "backup", show=True)
    net.start()
    if not items(b.resumed(*link), "drafts"):
        return "the token that was resumed has lost its draft"


run(test)
