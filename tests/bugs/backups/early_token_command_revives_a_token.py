"""The files that docs/operations.md names are saved, and a token is revoked. The system's disk is lost, `data`
survives, and the saved files are put back beside it. Before the office starts, another token is made and revoked.

--control: that is done after the start.
"""

import shutil

from rig.mail import deliver
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48)
    a, b = net.offices
    net.ready()
    thief, safe = b.scoped("laptop", "--can", "send,read"), net.home / "safe"
    desk = b.scoped("desk", "--can", "read")
    safe.mkdir(0o700)
    for pattern in "identity.key", "settings.toml", "token", "roster":
        for path in b.dir.glob(pattern):
            shutil.copy(path, safe)
    must("token", "revoke", "--dir", b.dir, "laptop")
    b.stop()
    b.data.rename(safe / "data")
    shutil.rmtree(b.dir)
    safe.rename(b.dir)
    if CONTROL:
        net.start()
    b.scoped("mistyped", "--can", "metrics")
    must("token", "revoke", "--dir", b.dir, "mistyped")
    net.start()
    status, body = thief.call("GET", "/v1/inbox/" + deliver(a, b, b"sent after the revocation"))
    if status != 401:
        return f"the revoked token reads {body}"
    if desk.call("GET", "/v1/inbox")[0] != 200:
        return "a token that was never revoked has lost its secret"


run(test)
