"""The files are saved under 0.6, which then revokes the office's only token. The office is upgraded and runs. The
system's disk is lost, `data` survives, and the saved files are put back beside it.

--control: the office has another token too.
"""

import shutil

from rig.network import Network
from rig.program import must, release
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48, program=(old := release("0.6")))
    b, safe = net.offices[1], net.home / "safe"
    net.ready()
    stolen = must("token", "create", "--dir", b.dir, "laptop", "--can", "send,read", program=old)
    if CONTROL:
        must("token", "create", "--dir", b.dir, "desk", "--can", "send", program=old)
    safe.mkdir(0o700)
    for pattern in "identity.key", "settings.toml", "token", "token-*.toml", "roster":
        for path in b.dir.glob(pattern):
            shutil.copy(path, safe)
    must("token", "revoke", "--dir", b.dir, "laptop", program=old)
    net.down()
    net.start()
    need(b.call("GET", "/v1/inbox", token=stolen)[0] == 401, "the token is not revoked")
    b.stop()
    b.data.rename(net.home / "data")
    shutil.rmtree(b.dir)
    shutil.copytree(safe, b.dir)
    (net.home / "data").rename(b.data)
    net.start()
    if (status := b.call("GET", "/v1/inbox", token=stolen)[0]) != 401:
        return f"the revoked token is accepted: it lists the inbox with {status}"


run(test)
