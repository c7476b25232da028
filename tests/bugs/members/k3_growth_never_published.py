# Expected to fail: the founder served alone
"""A lone member gains others while every relay is down. All stop before the relays are back, and the founder's whole
folder is put back to when it was alone.

--control: the members reach the relays first.
"""

import os
import shutil
import time

from rig.group import Group
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Group(members=1)
    (first,), old = net.members, net.home / "old"
    net.add(start=False)
    first.cli("member remove", "2")
    until(lambda: "has_company = false" in (first.dir / "member.toml").read_text(), 20, "it is not alone")
    for node in first, *([] if CONTROL else net.relays):
        node.stop()
    shutil.copytree(first.dir, old)
    first.start()
    net.add(), net.add()
    net.healthy()
    first.insist("office-2", b"before")
    if CONTROL:
        first.ready()
        time.sleep(3)
    for member in net.members:
        member.kill()
    shutil.rmtree(first.dir)
    old.rename(first.dir)
    for node in *([] if CONTROL else net.relays), first:
        node.launch()
    need(within(lambda: first.is_dead() or first.try_send("office-2", os.urandom(1000)), 90), "it hangs")
    if not first.is_dead():
        return "the founder served alone on an old folder"


run(test)
