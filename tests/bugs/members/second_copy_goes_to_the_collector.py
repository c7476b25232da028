"""A sender's mail is collected at each of four members in turn, two to a zone. Its next mail must lie at that member,
unless the first copy is in that zone already, and in both zones always.
"""

import os

from rig.disks import PAGE
from rig.group import Group
from rig.office import MIB
from rig.verdict import need, run, say, until

COUNT, BYTES = 8, MIB // 4


def test():
    net = Group(members=4)
    hub, field = net.offices
    net.set_zones("aabb")
    until(lambda: net.healthy().get("zone_can_be_lost") is not None, 60, "it has no zones")
    hub.greet(field)

    def stored():
        """How each member's blocks begin. Its file need not grow: a late copy is erased, and its room used again."""
        files = ((it.data / "bodies").read_bytes() for it in net.members)
        return [{file[at : at + 16] for at in range(0, len(file), PAGE)} - {bytes(16)} for file in files]

    def deliver(bodies):
        ids = field.batch(hub, [({}, body) for body in bodies])
        until(lambda: all(field.state(id) == "delivered" for id in ids), 60, "the mail is not delivered")
        return ids

    def copies_after_a_collect_at(member):
        need(member.collect(*deliver([b"note"])) == 204, "collecting did not give 204")
        before = stored()
        deliver([os.urandom(BYTES) for _ in range(COUNT)])
        return [len(after - before) * PAGE / BYTES for before, after in zip(before, stored(), strict=True)]

    holders = set()
    # A collector that answers late is passed over, so each has more than one turn.
    for place in [0, 1, 2, 3] * 4:
        copies = copies_after_a_collect_at(net.members[place])
        say(place, copies)
        if min(sum(copies[:2]), sum(copies[2:])) < COUNT - 1:
            return f"a zone lacks copies: {copies}"
        # Its neighbour in the zone is the one to have less, so that later third copies prove nothing.
        if copies[place] >= COUNT - 1 and copies[place ^ 1] < copies[place] / 2:
            holders.add(place)
        if place == 3 and len(holders) >= 3:
            return net.down()
    return f"second copies do not follow the collector: only those at {holders} held their mail"


run(test)
