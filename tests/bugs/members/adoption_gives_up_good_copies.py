# Takes minutes.
"""A member that cannot read its unadopted content makes the others erase their good copies, after an outage of a
minute.

Three members of 0.3 hold waiting mail, and are upgraded. Member 3 then restarts with `bodies` zeroed: one lost
disk. While the mail is being moved into the new layout, members 1 and 2 cannot be reached for 63 s (they are
paused). The documents say of that: "Stops, and loses nothing".

--control makes the outage 10 s long.
"""

import os
import signal
import threading
import time

from rig.group import Group, upgrade
from rig.office import digest
from rig.program import release
from rig.verdict import CONTROL, need, run, say, until


def test():
    net = Group(program=release("0.3"))
    first, second, third = net.members
    net.offices[1].stop()
    sent, stop = {}, threading.Event()
    for _ in range(300):
        body = os.urandom(1_000_000)
        sent[first.insist("office-2", body)] = digest(body)
    time.sleep(3)
    for member in net.members:
        member.stop()

    def trickle():
        while not stop.wait(0.003):
            first.try_send("office-2", os.urandom(100), "&channel=notes")

    for _ in range(2):
        threading.Thread(target=trickle, daemon=True).start()
    net.upgrade_relays()
    need(upgrade(net.members, release("0.3"), 60), "the upgraded members do not serve")
    third.kill()
    size = (third.data / "bodies").stat().st_size
    os.truncate(third.data / "bodies", 0)
    os.truncate(third.data / "bodies", size)
    third.launch()
    until(third.serves, 60, "member 3 does not serve")
    time.sleep(1.5)
    say("all three serve; members 1 and 2 go away")
    for member in first, second:
        member.signal(signal.SIGSTOP)
    time.sleep(10 if CONTROL else 63)
    for member in first, second:
        member.signal(signal.SIGCONT)
    time.sleep(6)
    stop.set()
    net.healthy()
    if lost := net.deliver(net.offices[1], sent):
        return f"one damaged disk and an outage lost, of {len(sent)} accepted messages: {lost}"


run(test)
