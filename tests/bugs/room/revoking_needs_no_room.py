"""docs/api.md: `token revoke` works on a full disk and at a stopped office, or else suspends every token.

The office's whole folder is on a disk that another program fills. A token is revoked while the office runs, and one
while it is stopped. A third is revoked while the store cannot be opened. None may work again, even with an older
`data`.
"""

import shutil
import subprocess

from rig.disks import fill, roll_back, snapshot
from rig.network import stopped_network
from rig.program import must
from rig.verdict import run


def test():
    net = stopped_network(2)
    office = net.offices[0]
    aside = office.dir.rename(net.home / "aside")
    office.dir.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m,mode=700", "small", office.dir], check=True)
    shutil.copytree(aside, office.dir, dirs_exist_ok=True)
    tokens = [office.scoped(name, "--can", "read") for name in ("first", "second", "third", "stayer")]
    old = snapshot(office)

    def answers():
        return [token.call("GET", "/v1/inbox")[0] for token in tokens]

    office.start()
    fill(office, 0)
    must("token", "revoke", "--dir", office.dir, "first")
    if answers() != [401, 200, 200, 200]:
        return f"after a revocation on a full disk, the tokens get {answers()}"
    office.stop()
    fill(office, 0)
    must("token", "revoke", "--dir", office.dir, "second")
    office.start()
    if answers() != [401, 401, 200, 200]:
        return f"after a revocation at a stopped office with a full disk, the tokens get {answers()}"

    office.stop()
    database = (office.data / "store.db").rename(office.dir / "store.db")
    failed = office.cli("token revoke", "third")
    if not failed.returncode or "suspended" not in failed.err:
        return f"with no database, `token revoke` exits {failed.returncode}: {failed.err}"
    database.rename(office.data / "store.db")
    office.start()
    if answers() != [401] * 4:
        return f"after a revocation that failed, the tokens get {answers()}"
    office.stop()
    roll_back(office, old)
    office.start()
    if answers() != [401] * 4 or office.tokens() != {"third": True, "stayer": True}:
        return f"with an older `data`, the tokens get {answers()}, and the list is {office.tokens()}"


run(test)
