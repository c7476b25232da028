# Expected to fail: a note on another channel reads
"""24 MiB of an abandoned file lie at a small disk. The next file of that channel does not fit, and must wait by itself.

--control: the next file has a channel of its own.
"""

from rig.disks import own_disk
from rig.network import Network
from rig.office import MIB
from rig.pieces import File
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices
    own_disk(b, 128 + 76)
    abandoned, file = File(a, b, 8), File(a, b, 8)
    for index in range(6):
        a.await_state(abandoned.send(index), "delivered")

    def is_delivered(id):
        until(lambda: a.state(id) == "delivered" or a.fate(id)[1] == "recipient_full", 120, "it is not judged")
        return within(lambda: a.state(id) == "delivered", 20)

    for index in range(8):
        if not is_delivered(file.send(index, "&channel=own" * CONTROL)):
            break
    # Its priority is its own, so that it does not take the file's reason to wait.
    if not is_delivered(note := a.send(b, bytes(3 * MIB), "&channel=other&priority=bulk")):
        return f"a note on another channel reads {a.fate(note)}"


run(test)
