# Expected to fail: the founder serves alone with no link
"""A plain office grows to three and accepts mail. All stop, the first machine's disk is rolled back to when it was
plain, and it starts with no link. --control: its folder stays.
"""

import shutil
from pathlib import Path
from types import SimpleNamespace

from rig.deployment import Deployment, post
from rig.disks import roll_back, snapshot
from rig.verdict import CONTROL, run, until, within


def send(member):
    status, answer = post(member, "Away", b"pay once", "key")
    return status == 202 and answer["id"]


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Away"):
        net.enrol(folder)
    net.run("HQ")
    net.stop("HQ")
    hq = SimpleNamespace(dir=Path("HQ"), data=Path("HQ/data"))
    copy, roster = snapshot(hq), Path("HQ/roster").read_bytes()
    net.start("HQ")
    net.ready("HQ")
    members = net.grow("HQ")
    first = until(lambda: send("HQ2"), 60, "no send")
    for folder in (*members, *net.all_relays()):
        net.stop(folder)
    if not CONTROL:
        roll_back(hq, copy)
        shutil.rmtree("HQ/data/group")
        Path("HQ/member.toml").unlink()
        Path("HQ/roster").write_bytes(roster)
    for member in members:
        net.start(member)
    if (again := within(lambda: send("HQ"), 90)) and again != first:
        return f"the founder serves alone with no link, and gives {again} for the key of {first}"


run(test)
