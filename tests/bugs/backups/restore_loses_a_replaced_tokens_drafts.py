"""docs/operations.md: a token whose file comes from the saved copy "loses its secret, and `restore` names it. Make it
again under that name, and it keeps its drafts."

After that copy was made, Amina's link is replaced, and she writes a draft. The saved files are copied into the folder,
as `cp` does it, and a new backup is restored. --control: her token's file is deleted before that.
"""

import shutil

from rig.mail import draft, items
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48)
    (a, b), safe, link = net.offices, net.home / "safe", ("amina", "--can", "send,read")
    net.ready()
    b.scoped(*link)
    safe.mkdir(0o700)
    shutil.copy(b.dir / "token-amina.toml", safe)
    must("token", "revoke", "--dir", b.dir, "amina")
    draft(amina := b.scoped(*link), [a], "Half a report.")
    must("backup", "--dir", b.dir, "--out", net.home / "backup")
    b.stop()
    b.data.rename(b.dir / "data.old")
    if CONTROL:
        (b.dir / "token-amina.toml").unlink()
    shutil.copytree(safe, b.dir, dirs_exist_ok=True)
    must("restore", "--dir", b.dir, net.home / "backup", show=True)
    net.start()
    if amina.call("GET", "/v1/token")[0] == 401:
        amina = b.scoped(*link)
    if not items(amina, "drafts"):
        return "the token that was made again has lost its draft"


run(test)
