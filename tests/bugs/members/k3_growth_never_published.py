"""A lone member gains others while every relay is down. The relays come back only if the new members wait for them.
As soon as all serve they are killed, and the founder's whole folder is put back to when it was alone.

--control: the relays stay up.
"""

import os
import shutil

from rig.group import Group
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Group(members=1)
    (first,), old = net.members, net.home / "old"

    def start_relays():
        for relay in net.relays:
            if relay.is_dead():
                relay.launch()

    net.add(start=False)
    first.cli("member remove", "2")
    until(lambda: "has_company = false" in (first.dir / "member.toml").read_text(), 20, "it is not alone")
    for node in first, *([] if CONTROL else net.relays):
        node.stop()
    shutil.copytree(first.dir, old)
    first.start()
    net.add(), net.add()
    if not within(lambda: all(member.serves() for member in net.members), 15):
        start_relays()
    net.healthy()
    first.insist("office-2", b"before")
    for member in net.members:
        member.kill()
    shutil.rmtree(first.dir)
    old.rename(first.dir)
    start_relays()
    first.launch()
    need(within(lambda: first.is_dead() or first.try_send("office-2", os.urandom(1000)), 90), "it hangs")
    if not first.is_dead():
        return "the founder served alone on an old folder"


run(test)
