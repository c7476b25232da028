"""Another program fills an idle recipient's disk. Mail for it never reads `recipient_full`."""

import collections
import os
import time

from rig.disks import fill, free_mib, own_disk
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
    fill(b, leave_mib=20)
    if CONTROL:  # The office measures its disk at a start.
        b.restart()
        time.sleep(3)
    message, said = a.send(b, os.urandom(MIB)), collections.Counter()
    if not within(lambda: said.update([a.fate(message)]) or a.fate(message) == ("waiting", "recipient_full"), 45, 1):
        return f"with {free_mib(b)} MiB free at a recipient that is online, its sender read {dict(said)} in 45 s"


run(test)
