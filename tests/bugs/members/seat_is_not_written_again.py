"""A member cannot replace its `member.toml` while a third is added. Once it can, that must list the third, or disks
from before would start without it. --control: it can all along.
"""

import subprocess
import time
import tomllib

from rig.group import Group
from rig.verdict import CONTROL, run, within


def test():
    net = Group(members=2)
    net.healthy(spare=0)
    seat = net.members[0].dir / "member.toml"
    if not CONTROL:
        subprocess.run(["mount", "--bind", seat, seat], check=True)
    net.add()
    net.healthy()
    time.sleep(3)
    if not CONTROL:
        subprocess.run(["umount", "--lazy", seat], check=True)
    if not within(lambda: 3 in tomllib.loads(seat.read_text())["members"], 20):
        return "member.toml never lists the new member"


run(test)
