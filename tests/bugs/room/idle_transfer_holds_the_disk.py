"""A sender falls silent halfway through a large message, whose shares lie on its recipient's disk. Another program
then takes all other room. The idle shares must give way to another office's mail (P32).

--control: no message was begun, and the disk has the room that its shares would take.
"""

import os
import time

from rig.disks import fill, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within

SHARES_MIB, INBOX_STOPS_MIB = 5, 128


def logged(office):
    return sum(log.stat().st_size for log in office.data.glob("arriving-*"))


def test():
    silent, recipient, other = Network(offices=3).offices
    silent.restart("uplink_kbit_s = 8000")
    own_disk(recipient, 400)
    if not CONTROL:
        silent.send(recipient, os.urandom(8 * MIB))
        until(lambda: logged(recipient) > SHARES_MIB * MIB, 90, "it did not begin")
    silent.kill()
    time.sleep(1)
    fill(recipient, INBOX_STOPS_MIB - 1 + CONTROL * SHARES_MIB)
    id = other.send(recipient, os.urandom(MIB))
    if not within(lambda: other.state(id) == "delivered", 60):
        return f"mail waits for the disk that an idle transfer holds: {other.fate(id)}"


run(test)
