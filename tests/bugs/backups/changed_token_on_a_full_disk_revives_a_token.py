"""The files that docs/operations.md names are saved. A token is revoked, and the office's own is changed as docs/api.md
says. The system's disk is lost, and the saved files are put back beside `data`, whose own disk is full.

--control: the office's own token stays.
"""

import os
import shutil

from rig.disks import fill, small_disk
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48)
    net.ready()
    office, safe = net.offices[0], net.home / "safe"
    office.stop()
    small_disk(office, 300)
    office.start()
    thief, colleague = (office.scoped(name, "--can", "send,read") for name in ("laptop", "amina"))
    safe.mkdir(0o700)
    for pattern in "identity.key", "settings.toml", "token", "roster":
        for path in office.dir.glob(pattern):
            shutil.copy(path, safe)
    must("token", "revoke", "--dir", office.dir, "laptop")
    if not CONTROL:
        (office.dir / "token").write_text(os.urandom(32).hex())
    office.restart()
    office.stop()
    for path in filter(os.path.isfile, office.dir.iterdir()):
        path.unlink()
    shutil.copytree(safe, office.dir, dirs_exist_ok=True)
    fill(office, 0)
    office.start()
    if (status := thief.call("GET", "/v1/inbox")[0]) != 401:
        return f"the revoked token is accepted: it lists the inbox with {status}"
    if (status := colleague.call("GET", "/v1/inbox")[0]) != 200:
        return f"a living token gets {status}"


run(test)
