"""An office's files are saved under 0.7. After the upgrade a token is revoked, and the office's own is changed. The
system's disk is lost, and `data` survives. The office is started before the tokens' files are put back.

--control: the office's own token stays.
"""

import os
import shutil

from rig.network import Network
from rig.program import must, release
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48, program=(old := release("0.7")))
    net.ready()
    office, safe = net.offices[0], net.home / "safe"
    thief = office.scoped("laptop", "--can", "send,read", program=old)
    safe.mkdir(0o700)
    for name in "identity.key", "settings.toml", "token", "roster":
        shutil.copy(office.dir / name, safe)
    record = shutil.copy(office.dir / "token-laptop.toml", net.home)
    net.down()
    net.start()
    must("token", "revoke", "--dir", office.dir, "laptop")
    if not CONTROL:
        (office.dir / "token").write_text(os.urandom(32).hex())
    office.restart()
    office.stop()
    office.data.rename(safe / "data")
    shutil.rmtree(office.dir)
    safe.rename(office.dir)
    office.start()
    shutil.copy(record, office.dir)
    for _ in range(2):
        if (status := thief.call("GET", "/v1/inbox")[0]) != 401:
            return f"the revoked token is accepted: it lists the inbox with {status}"
        office.restart()


run(test)
