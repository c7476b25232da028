"""A member's index of keys has a wrong entry on a page with a good checksum. Its disk stalls for some seconds just as
it begins to check its database. It must still find the damage soon.

--control: the disk does not stall.
"""

import time

from rig.disks import fit_switches, root_page, seal_page, switch, write_database
from rig.group import Group
from rig.verdict import CONTROL, run, within


def test():
    net = Group()
    field, member = net.offices[1], net.members[2]
    net.healthy()
    member.await_state(member.insist(field, b"keyed"), "delivered")
    member.stop()
    page = root_page(member, "keys_by_prefix")
    database = (member.data / "store.db").read_bytes()
    # A leaf's first cell: its length, a header of three bytes, and then the key's prefix.
    at = page + int.from_bytes(database[page + 8 : page + 10], "big") + 5
    write_database(member, at, bytes([database[at] ^ 1]))
    seal_page(member.data, page)
    fit_switches(member)
    member.launch()
    net.healthy()
    # The first check begins 11 s after the start.
    switch(member, "stall_read", not CONTROL)
    time.sleep(15)
    switch(member, "stall_read", False)
    if not within(lambda: member.said("a check has found damage"), 120):
        return "one slow read puts off a member's checks for minutes"


run(test)
