"""The files that docs/operations.md names are saved, and a token is revoked. The system's disk is lost, and `data`
survives. The office is started before the tokens' files are put back. --control: it is started after that.
"""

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
    record = shutil.copy(office.dir / "token-laptop.toml", safe if CONTROL else net.home)
    must("token", "revoke", "--dir", office.dir, "laptop")
    office.stop()
    office.data.rename(safe / "data")
    shutil.rmtree(office.dir)
    safe.rename(office.dir)
    office.start()
    if not CONTROL:
        shutil.copy(record, office.dir)
    if (status := thief.call("GET", "/v1/inbox")[0]) != 401:
        return f"the revoked token is accepted: it lists the inbox with {status}"


run(test)
