"""One unreadable sector in `bodies` keeps an office from ever growing, and so from leaving its failing disk (P101,
P102).

A plain office holds 20 waiting messages, and one sector under the 11th can no longer be read (EIO, every time). Its
operator grows it to three members, to get off the failing disk. The new members should come to serve.

--control has no bad sector.
"""

import os

from rig.disks import bad_sector
from rig.group import Group
from rig.verdict import CONTROL, run, say, within


def test():
    net = Group(members=1)
    (first,) = net.members
    net.offices[1].stop()
    for _ in range(20):
        first.insist("office-2", os.urandom(100_000))
    first.stop()
    env, flag = bad_sector(first, 1_069_056)
    if not CONTROL:
        flag.touch()
    first.start(**env)
    others = [net.add(), net.add()]
    if not within(lambda: all(it.serves() for it in others), 90, 0.5):
        say(
            [row["phase"] for row in net.listing()["members"]],
            "; snapshots that failed:",
            others[0].said("was not installed"),
        )
        return "after 90 s no new member serves, so none of the 19 sound messages can be got off the failing disk"


run(test)
