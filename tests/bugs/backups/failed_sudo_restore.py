"""`sudo splitmesh restore` fails, since the backup is under another key. The service's user must still own all that
is in its folder. --control: the backup is the office's own.
"""

import os
import shutil

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run

SERVICE = 65534


def test():
    net = Network(offices=2)
    office, other = net.offices
    must("backup", "--dir", (office if CONTROL else other).dir, "--out", net.home / "backup")
    office.stop()
    shutil.rmtree(office.data)
    for path in [office.dir, *office.dir.rglob("*")]:
        os.chown(path, SERVICE, SERVICE)
    restored = office.cli("restore", net.home / "backup")
    need(restored.returncode == 0 if CONTROL else "--recovery-key" in restored.err, restored.err)
    roots = [path.name for path in office.dir.rglob("*") if path.stat().st_uid != SERVICE]
    return roots and f"root owns {roots}"


run(test)
