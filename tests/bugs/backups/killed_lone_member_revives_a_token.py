# Takes minutes.
"""A lone member's `data` is copied, and a token is revoked. The disk is lost, and the copy is put back beside the saved
files. Its first start is killed, at each sync in turn. No relay answers. The next start must not take the token.
"""

import itertools
import shutil

from rig.disks import faulty
from rig.network import Network
from rig.program import must
from rig.verdict import run, until


def test():
    net = Network(2, 48, 3)
    hub, saved = net.offices[0], net.home / "saved"
    for member in 3, 2:
        must("member", "remove", member, "--dir", hub.dir)
    until(lambda: "has_company = false" in (hub.dir / "member.toml").read_text(), 20, "it is not alone")
    thief = hub.scoped("laptop", "--can", "read")
    hub.stop()
    shutil.copytree(hub.dir, saved, ignore=shutil.ignore_patterns("revocations"))
    hub.start()
    must("token", "revoke", "--dir", hub.dir, "laptop")
    net.down()
    faults = faulty(hub.dir, kind="kill", only="sync ")
    for at in itertools.count(1):
        shutil.rmtree(hub.dir)
        shutil.copytree(saved, hub.dir)
        hub.lose_memory()
        hub.launch(**faults, FAULT_AT=str(at))
        until(lambda: hub.is_dead() or hub.serves(), 60, "it neither serves nor dies")
        has_served = not hub.is_dead()
        hub.kill()
        hub.start()
        if (status := thief.call("GET", "/v1/inbox")[0]) != 401:
            return f"after a kill at sync {at}, the revoked token gets {status}"
        hub.kill()
        if has_served:
            return None


run(test)
