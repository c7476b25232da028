"""The leader gets a bad page in a table of its history that no check reads. Another member's disk is then replaced, as
`failures_to_spare` allows, and must be filled all the same (P102).

--control: no page is damaged.
"""

import os
import time

from rig.disks import root_page, zero_database
from rig.group import Group
from rig.verdict import CONTROL, need, run, within


def test():
    net = Group()
    members, other = net.members, net.offices[1]
    net.healthy()
    ids = [members[0].insist(other, os.urandom(100)) for _ in range(300)]
    need(len(other.take(300, 60)) == 300, "the mail did not arrive")
    members[0].await_collected(ids)
    time.sleep(3)
    for member in members:
        member.stop()
    places = [root_page(member, "history_index") for member in members]
    for member in members:
        member.launch()
    leader = [row["role"] for row in net.healthy()["members"]].index("leader")
    bad, wiped = members[leader], members[leader - 1]
    time.sleep(2)
    if not CONTROL:
        zero_database(bad, places[leader], 1024)
    wiped.wipe()
    if within(wiped.serves, 60):
        return None
    return f"the new disk was never filled: {wiped.said('a snapshot was not installed')} snapshots failed in 60 s"


run(test)
