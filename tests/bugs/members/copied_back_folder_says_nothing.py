"""A plain office accepts mail for an office that is off. Its `data` is then put back from an earlier copy, with `cp
-a` into a new folder. It must warn. --control: the same copy goes back into the same inodes, as a disk's snapshot
does.
"""

import shutil

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.verdict import CONTROL, need, run, within


def test():
    a, b = Network(offices=2).offices
    b.stop()
    a.stop()
    copy = snapshot(a)
    a.start()
    a.ready()
    id = a.send(b, b"accepted")
    a.stop()
    if CONTROL:
        roll_back(a, copy)
    else:
        shutil.rmtree(a.data)
        shutil.copytree(copy, a.data)
    a.start()
    a.ready()
    need(not a.state(id), "the message is still there")
    if not within(lambda: "store_rolled_back" in [it["kind"] for it in a.get("/v1/status")["warnings"]], 30):
        return "an old copy took the store's place, accepted mail is gone, and the office gives no warning"


run(test)
