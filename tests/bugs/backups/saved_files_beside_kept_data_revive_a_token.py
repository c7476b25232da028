"""The files that docs/operations.md names are saved, and a token is revoked. The system's disk is lost, while `data`
has a disk of its own and survives. The saved files are put back beside it. The token must get 401.

--control: `data` is put back as a copy.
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
    thief, safe, data = b.scoped("laptop", "--can", "send,read"), net.home / "safe", net.home / "data"
    safe.mkdir(0o700)
    for pattern in "identity.key", "settings.toml", "token", "roster":
        for path in b.dir.glob(pattern):
            shutil.copy(path, safe)
    must("token", "revoke", "--dir", b.dir, "laptop")
    need(thief.call("GET", "/v1/inbox")[0] == 401, "the token is not revoked")
    b.stop()
    b.data.rename(data)
    shutil.rmtree(b.dir)
    shutil.copytree(safe, b.dir)
    (shutil.copytree if CONTROL else shutil.move)(data, b.data)
    net.start()
    status, body = thief.call("GET", "/v1/inbox/" + deliver(a, b, b"sent after the revocation"))
    if status != 401:
        return f"the revoked token reads {body}"


run(test)
