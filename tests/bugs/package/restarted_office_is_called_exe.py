"""An office starts itself again when it becomes a member. `ps -C splitmesh` and `pgrep splitmesh` must still find it,
also if it does not run as root.

--control: it runs as root.
"""

import os
import shutil
import subprocess
from pathlib import Path

from rig.deployment import Deployment
from rig.program import PROGRAM, spawn
from rig.verdict import CONTROL, run


def test():
    net = Deployment()
    net.found(each=3)
    net.enrol("HQ")
    net.run()
    user = 0 if CONTROL else 65534
    os.chmod(".", 0o755)
    subprocess.run(["chown", "-R", str(user), "HQ"], check=True)
    office = spawn([shutil.copy(PROGRAM, "."), "office", "--dir", "HQ"], user=user, stderr=open("HQ.log", "ab"))
    net.ready("HQ")
    net.grow("HQ")
    if (name := Path(f"/proc/{office.pid}/comm").read_text().strip()) != "splitmesh":
        return f"since the office has started again, its process is called {name}"


run(test)
