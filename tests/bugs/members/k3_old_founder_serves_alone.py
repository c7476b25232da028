# Expected to fail: the founder served alone
"""K3: a founder whose whole folder is put back to when it was alone serves alone, and the history forks.

--control puts back only `data`, and leaves `member.toml` as it is. The founder then waits for the others.
"""

import os
import shutil
import time

from rig.group import Group
from rig.office import digest
from rig.program import must
from rig.verdict import CONTROL, run, say, until, within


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
    earlier, later = os.urandom(1000), os.urandom(1000)
    sent = {first.insist("office-2", earlier): digest(earlier)}
    for member in net.members:
        member.kill()
    shutil.rmtree(first.data if CONTROL else first.dir)
    if CONTROL:
        (old / "data").rename(first.data)
    else:
        old.rename(first.dir)
    first.launch()
    if id := within(lambda: first.try_send("office-2", later), 12):
        say("member 1 serves alone, and lists", len(first.get("/v1/messages")["messages"]), "of 2 accepted messages")
        sent[id] = digest(later)
    for member in others:
        member.launch()
    time.sleep(10)
    say(
        "members that serve:",
        [it.serves() for it in net.members],
        "that have exited:",
        [it.is_dead() for it in net.members],
    )
    if lost := net.deliver(net.offices[1], sent, 25):
        return f"the founder served alone on an old folder, and accepted mail did not arrive: {lost}"


run(test)
