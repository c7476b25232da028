"""An office stops with unread mail, and its disk gets a snapshot. It then runs with no link and another /dev/shm, as in
a container, and the mail is collected. The disk is rolled back, and it starts in its first place again.

--control: the run in between has the same /dev/shm.
"""

import subprocess
from signal import SIGCONT, SIGSTOP

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    net = Network(offices=2, relays=48)
    a, b = net.offices
    b.greet(a)
    a.await_state(a.send(b, b"pay 100"), "delivered")
    b.stop()
    copy = snapshot(b)
    net.signal_relays(SIGSTOP)
    if not CONTROL:
        subprocess.run(["mount", "-t", "tmpfs", "elsewhere", "/dev/shm"], check=True)
    b.start()
    need(b.take(1, 30), "it cannot be read with no link")
    b.stop()
    if not CONTROL:
        subprocess.run(["umount", "/dev/shm"], check=True)
    net.signal_relays(SIGCONT)
    roll_back(b, copy)
    b.start()
    b.ready()
    if not b.inbox()[0]["redelivered"]:
        return "collected mail has come again unmarked"


run(test)
