"""Of two members, one has a list of free pages that leads to a bad one, which only the office's own commands reach.
The other is no majority without it. --control: nothing is damaged.
"""

import struct

from rig.disks import root_page, seal_page, write_database
from rig.group import Group
from rig.verdict import CONTROL, need, run, within

FREE_LIST_AT = 32


def test():
    net = Group(2)
    (a, bad), other = net.members, net.offices[1]
    net.ready()
    bad.stop()
    root_page(bad, "inbox")  # Empties the database's log.
    if not CONTROL:
        write_database(bad, FREE_LIST_AT, struct.pack(">II", 1 << 30, 1))
        seal_page(bad.data, 0)  # Or its start would find that.
    bad.launch()
    ids = other.batch(a, [({}, b"note")] * 100)
    if not within(lambda: all(len(member.inbox()) == len(ids) for member in net.members), 120, 1):
        return f"the office does not go on: {bad.last_words()}"
    need(CONTROL or bad.said("stops applying"), "no command reached the page")


run(test)
