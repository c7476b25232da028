"""`sudo splitmesh doctor`, as docs/operations.md gives it, cannot see `wrong_owner`, and advises the command that
causes it.

The folder belongs to the service's user. Its `data` was copied back by root. --control: doctor runs as the
service's user.
"""

import json
import os
import shutil
import subprocess

from rig.network import Network
from rig.program import PROGRAM
from rig.verdict import CONTROL, run

SERVICE = 65534


def test():
    net = Network(offices=1)
    (office,) = net.offices
    office.stop()
    folder, copy = net.home / "office", shutil.copy(PROGRAM, net.home)
    shutil.copytree(office.dir, folder)
    for path in [folder, *folder.iterdir()]:
        os.chown(path, SERVICE, SERVICE)

    def call(*args, user):
        return subprocess.run(
            [copy, *args, "--dir", "office"],
            cwd=net.home,
            user=user,
            group=user,
            capture_output=True,
            text=True,
            timeout=60,
        )

    start = call("office", user=SERVICE)
    print("the service:", start.returncode, start.stderr.strip())
    found = json.loads(call("doctor", "--json", user=SERVICE if CONTROL else 0).stdout)["findings"]
    problems = [(it["problem"], it["advice"]) for it in found if it["problem"]]
    if "wrong_owner" not in dict(problems):
        return f"the service cannot start for root's files; doctor says {found[0]['detail']!r} and {problems}"


run(test)
