# Expected to fail: can be restored only on trust
"""A backup that version 0.2 wrote is restored.

--control: this version wrote it.
"""

import shutil

from rig.network import Network
from rig.program import PROGRAM, must, release
from rig.verdict import CONTROL, run


def test():
    writer = PROGRAM if CONTROL else release("0.2")
    net = Network(offices=1, program=writer)
    (office,), backup = net.offices, net.home / "backup"
    must("backup", "--dir", office.dir, "--out", backup, program=writer)
    office.stop()
    shutil.rmtree(office.data)
    if (refused := office.cli("restore", backup)).returncode:
        must("restore", "--dir", office.dir, backup, "--yes")
        return f"the backup can be restored only on trust: {refused.err}"


run(test)
