"""Upgrading members of 0.3 replaces two good copies of a body by the one that is bad (P142, P97).

Three members of 0.3 each hold all of 20 waiting messages. They are stopped one after another while mail is still
being sent (member 2 with SIGKILL, the others with SIGTERM), upgraded and started. One sector of `bodies` is bad at
member 3, which was stopped last. The two other disks are sound.

--control has the bad sector at member 1, which was stopped first.
"""

import os
import threading
import time

from rig.group import Group, upgrade
from rig.office import digest
from rig.program import release
from rig.verdict import CONTROL, need, run, say


def test():
    net = Group(program=release("0.3"))
    first, second, third = net.members
    net.offices[1].stop()
    bodies, stop = [os.urandom(100_000) for _ in range(20)], threading.Event()
    sent = {first.insist("office-2", body): digest(body) for body in bodies}

    def notes():
        while not stop.wait(0.001):
            third.try_send("office-2", os.urandom(100), "&channel=notes")

    first.stop()
    time.sleep(1)
    for _ in range(8):
        threading.Thread(target=notes, daemon=True).start()
    time.sleep(0.3)
    second.kill()
    stop.set()
    third.stop()
    with open((first if CONTROL else third).data / "bodies", "r+b") as file:
        file.seek(1_050_000)
        file.write(os.urandom(512))
    before = [member.said("taking a snapshot") for member in net.members]
    net.upgrade_relays()
    need(upgrade(net.members, release("0.3")), "the members do not serve")
    say("upgraded; failures_to_spare:", net.healthy()["failures_to_spare"])
    say(
        "took a snapshot:",
        [member.said("taking a snapshot") > count for member, count in zip(net.members, before, strict=True)],
    )
    if lost := net.deliver(net.offices[1], sent, 90):
        return f"one bad sector on one of three disks lost accepted mail in the upgrade: {lost}"


run(test)
