# Expected to fail: the founder served alone
"""K3: a founder whose whole folder is put back to when it was alone serves alone, and the history forks.

--control puts back only `data`, and leaves `member.toml` as it is. The founder then waits for the others.
"""

import os
import shutil

from rig.group import Group
from rig.program import must
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Group(members=1)
    (first,), old = net.members, net.home / "old"
    net.offices[1].stop()
    net.add(start=False)
    must("member", "remove", "2", "--dir", first.dir)
    until(lambda: "has_company = false" in (first.dir / "member.toml").read_text(), 20, "it is not alone")
    first.stop()
    shutil.copytree(first.dir, old)
    first.launch()
    until(first.serves, 30, "member 1 did not start")
    others = [net.add(), net.add()]
    net.healthy()
    first.insist("office-2", os.urandom(1000))
    for member in net.members:
        member.kill()
    shutil.rmtree(first.data if CONTROL else first.dir)
    if CONTROL:
        (old / "data").rename(first.data)
    else:
        old.rename(first.dir)
    first.launch()
    if within(lambda: first.try_send("office-2", os.urandom(1000)), 12):
        listed = len(first.get("/v1/messages")["messages"])
        for member in others:
            member.launch()
        need(within(first.is_dead, 60), "the founder went on alone after the others were back")
        return f"the founder served alone on an old folder, and listed {listed} of 2 accepted messages"


run(test)
