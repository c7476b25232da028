"""Members of 0.3 are stopped under load, and upgraded as the guide says. The furthest member's disk is lost before the
others have copied it. --control: it is not.
"""

import os
import shutil
import threading
import time

from rig.group import Group, upgrade
from rig.program import release
from rig.verdict import CONTROL, need, run


def test():
    return next(filter(None, (attempt() for _ in range(4))), None)


def attempt():
    net = Group(program=release("0.3"))
    first, second, third = net.members
    net.offices[1].stop()
    accepted, stop = [], threading.Event()

    def notes():
        while not stop.wait(0.001):
            accepted.extend(filter(None, [third.try_send("office-2", os.urandom(100))]))

    first.stop()
    time.sleep(1)
    senders = [threading.Thread(target=notes, daemon=True) for _ in range(8)]
    for it in senders:
        it.start()
    time.sleep(0.5)
    second.kill()
    stop.set()
    third.stop()
    for it in senders:
        it.join()
    if not CONTROL:
        shutil.rmtree(third.data)
    need(upgrade(net.members, release("0.3")), "the members do not serve")
    if unknown := [id for id in accepted if first.call("GET", f"/v1/messages/{id}")[0] == 404]:
        return f"a disk lost just after the upgrade had the only copy of {len(unknown)} accepted messages"
    net.down()


run(test)
