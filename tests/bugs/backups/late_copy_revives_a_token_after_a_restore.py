"""A token's file is saved under 0.7, and after the upgrade the token is revoked. The office loses its disk, is
restored from a backup that is later than that, and starts. Only then is the token's file put back.

--control: it is put back before the restore.
"""

import shutil

from rig.network import Network
from rig.program import must, release
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48, program=(old := release("0.7")))
    net.ready()
    office, safe = net.offices[0], net.home / "safe"
    thief = office.scoped("laptop", "--can", "send,read", program=old)
    safe.mkdir(0o700)
    for name in "identity.key", "settings.toml", "token", "roster":
        shutil.copy(office.dir / name, safe)
    record = shutil.copy(office.dir / "token-laptop.toml", safe if CONTROL else net.home)
    net.down()
    net.start()
    must("token", "revoke", "--dir", office.dir, "laptop")
    need(thief.call("GET", "/v1/inbox")[0] == 401, "the token is not revoked")
    must("backup", "--dir", office.dir, "--out", net.home / "backup")
    office.stop()
    shutil.rmtree(office.dir)
    safe.rename(office.dir)
    must("restore", "--dir", office.dir, net.home / "backup")
    office.start()
    office.ready()
    if not CONTROL:
        shutil.copy(record, office.dir)
    for _ in range(2):
        if (status := thief.call("GET", "/v1/inbox")[0]) != 401:
            return f"the revoked token is accepted: it lists the inbox with {status}"
        office.restart()


run(test)
