"""All the free disk that new mail could take is set aside for the keys of queued mail. The office must say that it is
full before any send has been refused.

--control: the disk has room.
"""

import os
import signal

from rig.disks import fill, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    b.stop()
    own_disk(a, 200)
    net.signal_relays(signal.SIGSTOP)
    a.send(b, os.urandom(8 * MIB))
    if not CONTROL:
        fill(a, 75)
    is_full = within(lambda: a.get("/v1/status")["store"]["disk_full"], 3)
    is_refused = not a.try_send(b, b"a note")
    if bool(is_full) != is_refused:
        return f"disk_full is {bool(is_full)}, and a note is {'refused' if is_refused else 'accepted'}"


run(test)
