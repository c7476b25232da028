"""docs/promises.md, the fault model: a revocation is lost with the whole disk, and the backup is older.

The token must be suspended, and the command must say why. A new secret must shut the old one out.
"""

import shutil

from rig.network import Network
from rig.program import must
from rig.verdict import run


def test():
    net = Network(1, 48)
    (office,), backup = net.offices, net.home / "backup"
    thief = office.scoped("laptop", "--can", "read")
    must("backup", "--dir", office.dir, "--out", backup)
    must("token", "revoke", "--dir", office.dir, "laptop")
    office.stop()
    for name in "data", "revocations":
        shutil.rmtree(office.dir / name)
    restored = office.cli("restore", backup)
    if "a revocation may be lost" not in restored.out + restored.err:
        return f"`restore` does not say that a revocation may be lost: {restored.out} {restored.err}"
    office.start()
    if (status := thief.call("GET", "/v1/inbox")[0]) != 401 or office.tokens() != {"laptop": True}:
        return f"the revoked token gets {status}, and the list is {office.tokens()}"
    holder = office.resumed("laptop", "--can", "read")
    if (statuses := [token.call("GET", "/v1/inbox")[0] for token in (thief, holder)]) != [401, 200]:
        return f"the old secret and the new one get {statuses}"


run(test)
