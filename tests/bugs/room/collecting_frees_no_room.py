"""Another program fills the disk. Staff collect 200 MiB, as docs/store.md says, and the office still refuses every
send.
"""

import os
import time

from rig.disks import fill, free_mib, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(relays=120)
    a, b, away = net.offices
    a.ready()
    b.ready()
    away.stop()
    own_disk(b, 580)
    ids = [a.send(b, os.urandom(8 * MIB)) for _ in range(25)]
    need(within(lambda: a.state(ids[-1]) == "delivered", 90), f"{a.fates(ids)}")
    if not CONTROL:
        b.send(away, b"a note for an office that is off")
    time.sleep(1)
    fill(b, leave_mib=4)

    def send():
        return b.call("POST", f"/v1/messages?to={a.name}", b"a reply")

    need(send()[0] == 507, "the disk is not full")
    need(len(b.drain()) == len(ids), "not collected")
    if not within(lambda: send()[0] == 202, 30, 1):
        return f"30 s after 200 MiB were collected, {free_mib(b)} MiB are free and a send gets {send()}"
    free = free_mib(b)
    b.restart()
    if within(lambda: free_mib(b) < free - 6, 3):
        return "a restart fills the room that was given back"
    away.start()
    if not CONTROL and [body for _, body in away.take(1, 60)] != [b"a note for an office that is off"]:
        return "the note that lay behind that room does not arrive"


run(test)
