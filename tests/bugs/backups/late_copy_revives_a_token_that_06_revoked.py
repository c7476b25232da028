"""A token's file is saved under 0.6, which then revokes it. The office is upgraded and runs. The system's disk is lost,
`data` survives, and the office starts. Only then is the token's file put back.

--control: it is put back before that start.
"""

import shutil

from rig.network import Network
from rig.program import must, release
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48, program=(old := release("0.6")))
    office, safe = net.offices[1], net.home / "safe"
    net.ready()
    stolen = must("token", "create", "--dir", office.dir, "laptop", "--can", "send,read", program=old)
    safe.mkdir(0o700)
    for name in "identity.key", "settings.toml", "token", "roster":
        shutil.copy(office.dir / name, safe)
    record = shutil.copy(office.dir / "token-laptop.toml", safe if CONTROL else net.home)
    must("token", "revoke", "--dir", office.dir, "laptop", program=old)
    net.down()
    net.start()
    need(office.call("GET", "/v1/inbox", token=stolen)[0] == 401, "the token is not revoked")
    office.stop()
    office.data.rename(safe / "data")
    shutil.rmtree(office.dir)
    safe.rename(office.dir)
    net.start()
    if not CONTROL:
        shutil.copy(record, office.dir)
    for _ in range(2):
        if (status := office.call("GET", "/v1/inbox", token=stolen)[0]) != 401:
            return f"the revoked token is accepted: it lists the inbox with {status}"
        office.restart()


run(test)
