"""docs/operations.md: keep a copy of four files. "A copy of `data` also serves" in place of a backup.

Trigger: those files are copied, a token is revoked, and `data` is copied after that, while the office is stopped. The
disk is lost, and both copies are put back. --control: a backup is taken and restored instead.
"""

import shutil

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    a, b = net.offices
    net.ready()
    thief, safe, backup = b.scoped("laptop", "--can", "send,read"), net.home / "safe", net.home / "backup"
    safe.mkdir(0o700)
    for pattern in "identity.key", "settings.toml", "token", "roster":
        for path in b.dir.glob(pattern):
            shutil.copy(path, safe)
    must("token", "revoke", "--dir", b.dir, "laptop")
    need(thief.call("GET", "/v1/inbox")[0] == 401, "the token is not revoked")
    must("backup", "--dir", b.dir, "--out", backup)
    b.stop()
    shutil.copytree(b.data, net.home / "data")
    shutil.rmtree(b.dir)
    shutil.copytree(safe, b.dir)
    if CONTROL:
        must("restore", "--dir", b.dir, backup)
    else:
        shutil.copytree(net.home / "data", b.data)
    net.start()
    id = a.insist(b, b"sent after the revocation")
    a.await_state(id, "delivered")
    status, body = thief.call("GET", f"/v1/inbox/{id}")
    if status != 401:
        return f"a token that was revoked before `data` was copied reads {body}"
    if "laptop" in b.tokens():
        return "the revoked token is only suspended, and could be resumed"


run(test)
