"""A restore brings no revoked token back.

Under 0.6 a stolen token is revoked, and made again under its name. After the upgrade the saved files are copied into
the folder, as `cp` does it, and a new backup is restored. --control: the token is replaced after the upgrade.
"""

import shutil

from rig.mail import deliver
from rig.network import Network
from rig.program import PROGRAM, must, release
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48, program=(old := release("0.6")))
    (a, b), safe = net.offices, net.home / "safe"
    net.ready()
    create = ["token", "create", "--dir", b.dir, "laptop", "--can", "send,read"]
    stolen = must(*create, program=old)
    safe.mkdir(0o700)
    for pattern in "identity.key", "settings.toml", "token", "token-*.toml":
        for path in b.dir.glob(pattern):
            shutil.copy(path, safe)

    def replace(program):
        must("token", "revoke", "--dir", b.dir, "laptop", program=program)
        must(*create, program=program)

    if not CONTROL:
        replace(old)
    net.down()
    net.start()
    if CONTROL:
        replace(PROGRAM)
    need(b.call("GET", "/v1/inbox", token=stolen)[0] == 401, "the token is not revoked")
    must("backup", "--dir", b.dir, "--out", net.home / "backup")
    b.stop()
    b.data.rename(b.dir / "data.old")
    shutil.copytree(safe, b.dir, dirs_exist_ok=True)
    must("restore", "--dir", b.dir, net.home / "backup", show=True)
    net.start()
    status, body = b.call("GET", "/v1/inbox/" + deliver(a, b, b"sent after the revocation"), token=stolen)
    if status != 401:
        return f"the token that was revoked reads {body}"


run(test)
