"""Another program takes the room of the keys of queued mail. That mail must wait, and no copy of delivered mail may
give way to it: the recipient then loses its disk.

--control: nothing takes the room.
"""

import os

from rig.disks import fill, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    own_disk(a, 200)
    first = a.send(b, os.urandom(4 * MIB))
    a.await_state(first, "delivered")
    b.stop()
    a.restart()
    second = a.send(b, os.urandom(8 * MIB))
    if not CONTROL:
        fill(a, 32)
    b.start()
    if not CONTROL:
        until(lambda: a.get("/v1/status")["store"]["write_error"], 60, "the key had room")
        within(lambda: any(it["kind"] == "spares_released" for it in a.get("/v1/status")["warnings"]), 15, 0.5)
    b.wipe()
    for filler in list(a.data.glob("filler-*")):
        filler.unlink()
    if not within(lambda: {entry["id"] for entry in b.inbox()} == {first, second}, 90, 0.5):
        return f"mail is gone for good: {a.fates([first, second])}"


run(test)
