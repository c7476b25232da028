"""Part of a cancelled file lies at a small disk, and a note comes before that channel's next file. The file fits only
without either, so it must say why it waits, and go once the note is collected.

--control: the note is collected first.
"""

from rig.disks import own_disk
from rig.files import File, speed_up, stopped_halfway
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
    speed_up(a)
    note = a.send(b, bytes(3 * MIB), "&channel=other&priority=bulk")
    if not within(lambda: a.state(note) == "delivered", 120):
        return f"a note on another channel reads {a.fate(note)}"
    if CONTROL:
        b.collect(note)
    file = File(a, b, 52)
    if not within(lambda: a.state(file.id) == "delivered" or file.fate()[1] == "recipient_full", 240):
        return f"the next file neither goes nor says why, and reads {file.fate()}"
    if not CONTROL:
        b.collect(note)
    if not file.arrives(240):
        return f"the note is collected, and the next file reads {file.fate()}"


run(test)
