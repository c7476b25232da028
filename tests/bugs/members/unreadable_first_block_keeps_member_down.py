"""docs/members.md: a member whose database is damaged recovers by itself.

The first block of one member's `store.db` cannot be read until it is written, and the member restarts.

--control: a later block.
"""

from rig.bad_blocks import bad_block, fit_bad_blocks
from rig.disks import PAGE
from rig.group import Group
from rig.verdict import CONTROL, run, within


def test():
    net = Group()
    net.healthy()
    member = net.members[2]
    member.stop()
    fit_bad_blocks(member)
    with bad_block(member, "store.db", 3 * PAGE if CONTROL else 0, "unreadable", None):
        member.launch()
    if not within(member.serves, 45, 0.5):
        return f"the member does not serve again: {member.last_words()}"


run(test)
