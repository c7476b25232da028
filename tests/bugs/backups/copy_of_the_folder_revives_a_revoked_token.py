"""The saved files are copied with `revocations`. A token is revoked, and `data` is copied after that. The disk is lost,
and both copies are put back. The token must be gone. --control: the copy leaves `revocations` out.
"""

import shutil

from rig.mail import deliver
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    a, b = net.offices
    net.ready()
    thief, safe = b.scoped("laptop", "--can", "send,read"), net.home / "safe"
    safe.mkdir(0o700)
    for pattern in "identity.key", "settings.toml", "roster", "token":
        for path in b.dir.glob(pattern):
            shutil.copy(path, safe)
    if not CONTROL:
        shutil.copytree(b.dir / "revocations", safe / "revocations")
    must("token", "revoke", "--dir", b.dir, "laptop")
    need(thief.call("GET", "/v1/inbox")[0] == 401, "the token is not revoked")
    b.stop()
    shutil.copytree(b.data, safe / "data")
    shutil.rmtree(b.dir)
    shutil.copytree(safe, b.dir)
    net.start()
    status, body = thief.call("GET", "/v1/inbox/" + deliver(a, b, b"sent after the revocation"))
    if status != 401:
        return f"the revoked token reads {body}"
    if "laptop" in b.tokens():
        return "the revoked token is only suspended, and could be resumed"


run(test)
