"""One member's list of free pages leads to a bad one, which no check reads and only the office's own commands reach.
It must copy its database afresh, and serve again (P102).

--control: nothing is damaged.
"""

import os
import struct

from rig.disks import root_page, seal_page
from rig.group import Group
from rig.verdict import CONTROL, need, run, until, within

FREE_LIST_AT = 32


def test():
    net = Group()
    (a, _, bad), other = net.members, net.offices[1]
    net.ready()
    net.healthy()
    bad.stop()
    root_page(bad, "inbox")  # Empties the database's log.
    if not CONTROL:
        with open(bad.data / "store.db", "r+b") as file:
            os.pwrite(file.fileno(), struct.pack(">II", 1 << 30, 1), FREE_LIST_AT)
        seal_page(bad.data, 0)  # Or its start would find that.
    bad.launch()
    ids = other.batch(a, [({}, b"note")] * 100)
    until(lambda: len(a.inbox()) == len(ids), 60, "the mail did not arrive")
    if not within(lambda: len(bad.inbox()) == len(ids), 90, 1):
        return f"the member does not repair itself: {bad.last_words()}"
    need(CONTROL or bad.said("stops applying"), "no command reached the page")


run(test)
