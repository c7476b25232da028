"""Part of a cancelled file lies at a small disk. The next file of that channel fits only without it, and a note of
another channel must not wait for either.

--control: the next file has a channel of its own.
"""

import time

from rig.disks import own_disk
from rig.files import File, slow_down, stopped_halfway
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, within


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices
    own_disk(b, 128 + 76)
    abandoned = stopped_halfway(a, b, 48, 24)
    a.start()
    a.json("DELETE", f"/v1/messages/{abandoned.id}")
    # The note must come while the file is unfinished. A whole one that nobody collects fills its sender's share.
    slow_down(a)
    file = File(a, b, 52, "&channel=own" * CONTROL)
    # Behind the note, the file would rightly lack the 16 MiB that it must spare to begin.
    ends = time.monotonic() + 120
    if not within(lambda: a.state(file.id) == "delivered" or a.message(file.id).get("bytes_arrived"), 120):
        return f"the next file does not begin, and reads {file.fate()}"
    # Its priority is its own, so that it does not take the file's reason to wait.
    note = a.send(b, bytes(3 * MIB), "&channel=other&priority=bulk")
    if not within(lambda: a.state(note) == "delivered", ends - time.monotonic()):
        return f"a note on another channel reads {a.fate(note)}"
    if not file.arrives(240):
        return f"the next file reads {file.fate()}"


run(test)
