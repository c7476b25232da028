"""Both members have a list of free pages that leads to a bad one, so neither can copy from the other. Every row is
sound. --control: nothing is damaged.
"""

import struct

from rig.disks import root_page, write_database
from rig.group import Group
from rig.verdict import CONTROL, run, within

FREE_LIST_AT = 32


def test():
    net = Group(2)
    a, other = net.offices
    net.ready()
    for member in net.members:
        member.stop()
    for member in net.members:
        root_page(member, "inbox")  # Empties the database's log.
        if not CONTROL:
            write_database(member, FREE_LIST_AT, struct.pack(">II", 1 << 30, 1))
        member.launch()
    ids = other.batch(a, [({}, b"note")] * 100)
    if not within(lambda: len(a.inbox()) == len(ids), 60, 1):
        return f"the office does not go on: {a.last_words()}"


run(test)
