"""`restore` at a stopped member, while the others still run version 0.4 and so answer no survey of this one. It must
not make a second office beside them. --control: they are stopped.
"""

from rig.group import Group
from rig.program import cli, release
from rig.verdict import CONTROL, need, run, until


def test():
    net = Group(program=release("0.4"))
    until(lambda: all(member.serves() for member in net.members), 60, "the members do not serve")
    first, backup = net.members[0], net.home / "backup"
    need(first.cli("backup", "--out", backup, program=release("0.4")).returncode == 0, "no backup")
    for member in net.members if CONTROL else [first]:
        member.stop()
    first.data.rename(first.dir / "data.old")
    restored = cli("restore", "--dir", first.dir, backup)
    if restored.returncode == 0 and not CONTROL:
        return "it restores beside two running members"
    need(restored.returncode == 0 if CONTROL else "stop every member first" in restored.err, restored.err)


run(test)
