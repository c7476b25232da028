# Takes minutes.
"""`failures_to_spare` counts copies of unadopted content that nobody has read, and a snapshot passes the bad ones on
(P107).

Three members of 0.3 hold waiting mail, and are upgraded. Member 3 then restarts with `bodies` zeroed. While the
mail is being moved into the new layout and member 3 leads, the two other disks are lost in turn, each when the
office says that it can bear that.

--control leaves member 3's `bodies` alone.
"""

import os
import threading
import time

from rig.group import Group, upgrade
from rig.office import digest
from rig.program import release
from rig.verdict import CONTROL, SetUpFailed, need, run, say


def test():
    net = Group(program=release("0.3"))
    first, second, third = net.members
    net.offices[1].stop()
    sent, stop = {}, threading.Event()
    for _ in range(400):
        body = os.urandom(1_000_000)
        sent[first.insist("office-2", body)] = digest(body)
    time.sleep(3)
    for member in net.members:
        member.stop()

    def trickle():
        while not stop.wait(0.003):
            third.try_send("office-2", os.urandom(100), "&channel=notes")

    for _ in range(2):
        threading.Thread(target=trickle, daemon=True).start()
    net.upgrade_relays()
    need(upgrade(net.members, release("0.3"), 60), "the upgraded members do not serve")
    net.healthy()
    third.kill()
    if not CONTROL:
        size = (third.data / "bodies").stat().st_size
        os.truncate(third.data / "bodies", 0)
        os.truncate(third.data / "bodies", size)
    third.launch()

    def have_third_lead():
        for _ in range(8):
            (leader,) = [row["id"] for row in net.healthy()["members"] if row["role"] == "leader"] or [3]
            if leader == 3:
                return
            net.members[leader - 1].stop()
            net.members[leader - 1].start()
        raise SetUpFailed("member 3 never led")

    for member in first, second:
        have_third_lead()
        say("failures_to_spare:", net.healthy()["failures_to_spare"], "so", member.dir.name, "loses its disk")
        member.wipe()
        time.sleep(1)
    stop.set()
    net.healthy()
    if lost := net.deliver(net.offices[1], sent, 80):
        return f"of {len(sent)} accepted messages, these were lost within failures_to_spare: {lost}"


run(test)
