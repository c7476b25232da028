"""Three members return on disks from before a fourth was added, and that one is gone for good. They must wait for it,
and the command that `member list` prints must end the wait.

--control: the fourth returns.
"""

import re

from rig.disks import roll_back, snapshot
from rig.group import Group
from rig.program import cli
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group()
    net.healthy()
    first = list(net.members)
    for member in first:
        member.stop()
    old = [snapshot(member) for member in first]
    net.start()
    added = net.add()
    net.healthy()
    for member in net.members:
        member.kill()
    for member, copy in zip(first, old, strict=True):
        roll_back(member, copy)
        member.launch()

    def advice():
        return re.search(r"splitmesh (member remove 4 --dir \S+ --lose-mail)", first[0].cli("member list").out)

    until(lambda: advice() or first[0].serves(), 60, "they neither wait nor serve")
    if first[0].serves():
        return "old disks serve without the member that was added"
    if CONTROL:
        added.launch()
    elif (done := cli(*advice()[1].split())).returncode != 0:
        return f"the printed command fails: {done.err}"
    if not within(lambda: all(member.serves() for member in first), 60):
        return f"the office does not go on: {first[0].cli('member list').out}"


run(test)
