"""The files that docs/operations.md names are saved. Then the link `desk` is revoked and made for another person. Each
has written a draft. The system's disk is lost, `data` survives, and the saved files are put back beside it. `desk`
must have the second person's draft, and not the first one's.

--control: a new backup is restored in place of `data`.
"""

import shutil

from rig.mail import draft, items
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48)
    (a, b), safe, link = net.offices, net.home / "safe", ("desk", "--can", "send,read")
    net.ready()
    drafts = {draft(b.scoped(*link), [a], "A complaint about my successor."): "the revoked token's"}
    safe.mkdir(0o700)
    for pattern in "identity.key", "settings.toml", "token", "roster":
        for path in b.dir.glob(pattern):
            shutil.copy(path, safe)
    must("token", "revoke", "--dir", b.dir, "desk")
    drafts[draft(second := b.scoped(*link), [a], "Half a report.")] = "its own"
    must("backup", "--dir", b.dir, "--out", net.home / "backup")
    b.stop()
    b.data.rename(net.home / "data")
    shutil.rmtree(b.dir)
    shutil.copytree(safe, b.dir)
    if CONTROL:
        must("restore", "--dir", b.dir, net.home / "backup")
    else:
        (net.home / "data").rename(b.data)
    net.start()
    if CONTROL:
        must("token", "resume", "--dir", b.dir, "desk")
    if (shown := [drafts[item["id"]] for item in items(second, "drafts")]) != ["its own"]:
        return f"the drafts of the second person are {shown}"


run(test)
