"""A disk fills once, and one send gets 507. The other program's file is then deleted, so 300 MiB are free again.
--control: the delivered mail was collected first.
"""

import os

from rig.disks import fill, free_mib, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, say, within


def test():
    net = Network(2, 48)
    a, b = net.offices
    own_disk(a, 500)
    for _ in range(6):
        a.await_state(id := a.send(b, os.urandom(8 * MIB)), "delivered")
    if CONTROL:
        b.drain()
        a.await_state(id, "collected")
    before = set(a.data.glob("filler-*"))
    fill(a, 4)
    need(a.call("POST", f"/v1/messages?to={b}", os.urandom(MIB))[0] == 507, "not refused")
    for filler in set(a.data.glob("filler-*")) - before:
        filler.unlink()
    if not within(a.can_send, 40, 1):
        status = a.get("/v1/status")
        say(free_mib(a), "MiB free", status["store"], a.cli("doctor").out)
        say("a send of 8 MiB gets", a.call("POST", f"/v1/messages?to={b}", os.urandom(8 * MIB))[0], a.can_send())
        return "can_send is still false 40 s after the room came back"


run(test)
