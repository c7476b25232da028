"""A recipient with a full disk and `memory_mb = 16` takes a large message again and again, and never says that it is
full.
"""

import os
import time

from rig.disks import fill, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.ready()
    b.ready()
    own_disk(b, 580)
    b.greet(a)
    fill(b, leave_mib=1)
    b.restart("downlink_kbit_s = 60000", f"memory_mb = {40 if CONTROL else 16}")
    time.sleep(3)
    message = a.send(b, os.urandom(8 * MIB))
    within(lambda: a.fate(message)[1] == "recipient_full", 60, 1)
    print(a.fate(message), "; MiB downloaded:", b.metric("received_bytes_total") // MIB)
    if a.fate(message) != ("waiting", "recipient_full"):
        return (
            f"the message reads {a.fate(message)}, after {b.metric('received_bytes_total') // MIB} MiB were "
            "downloaded for it"
        )


run(test)
