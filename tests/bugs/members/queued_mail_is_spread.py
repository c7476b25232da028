"""Mail is queued before the members get zones, which are then changed. A zone is lost for good as soon as the office
says that it can be, and is replaced. --control: it is not lost.
"""

import os

from rig.group import Group
from rig.office import digest
from rig.program import must
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group(members=6)
    away, witness = net.offices[1], net.members[-1]
    away.stop()
    must("member", "tolerate", "1", "--dir", witness.dir)
    until(lambda: net.healthy()["tolerates"] == 1, 60, "it tolerates two")
    bodies = [os.urandom(20_000) for _ in range(240)]
    sent = {net.members[at % 6].insist(away, body): digest(body) for at, body in enumerate(bodies)}
    for zones in ["abcabc", "aabbcc"]:
        net.set_zones(zones)
        if not within(lambda: net.listing().get("zone_can_be_lost"), 120):
            return f"the office never says that a zone can be lost: {witness.cli('member list').out}"
    if not CONTROL:
        for _ in range(2):
            net.members.pop(0).kill()
        for number in "12":
            net.add(witness, ("replace", number))
        if not within(lambda: net.listing().get("zone_can_be_lost"), 120):
            return f"the replacements do not restore the zone: {witness.cli('member list').out}"
    if lost := net.deliver(away, sent):
        return f"accepted mail did not arrive: {lost}"


run(test)
