"""The files that docs/operations.md names are saved. A token is revoked, and the office's own is changed as docs/api.md
says. The system's disk is lost, and `data` survives. The office is started before the tokens' files are put back.

--control: the office's own token stays.
"""

import os
import shutil

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48)
    net.ready()
    office, safe = net.offices[0], net.home / "safe"
    thief = office.scoped("laptop", "--can", "send,read")
    safe.mkdir(0o700)
    for name in "identity.key", "settings.toml", "token", "roster":
        shutil.copy(office.dir / name, safe)
    record = shutil.copy(office.dir / "token-laptop.toml", net.home)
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
