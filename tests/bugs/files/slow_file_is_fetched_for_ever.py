"""A file of 24 MiB only just fits its recipient. It comes so slowly that its shares are written to that disk meanwhile.

--control: the disk has room to spare.
"""

import os

from rig.disks import own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(2, 48)
    a, b = net.offices
    a.restart("uplink_kbit_s = 12000")
    net.ready()
    own_disk(b, 128 + (100 if CONTROL else 49))
    sent = a.cli("send", "--to", b.name, "--filename", "f", given=os.urandom(24 * MIB))
    need(sent.returncode == 0, "not accepted")
    until(lambda: any(b.data.glob("arriving-*")), 60, "no share was written")
    if not within(b.inbox, 300, 0.5):
        return f"it has not come, and reads {a.fate(sent.out)}"


run(test)
