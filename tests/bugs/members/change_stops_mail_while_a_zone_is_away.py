"""Five members stand in zones of two, two and one, and the first zone is away. The member of the third is then put into
the second. That must be refused, or the office must go on. --control: nothing is changed.
"""

from rig.group import Group
from rig.verdict import CONTROL, run, until, within


def misses_two(member):
    rows = member.get("/v1/status").get("group", {}).get("members", [])
    return sum(not row["serving"] for row in rows) == 2


def test():
    net = Group(members=5)
    member = net.members[2]

    def accepts():
        return member.call("POST", "/v1/messages?to=office-2", b"x", timeout=10)[0] == 202

    net.healthy(spare=2)
    net.set_zones("aabbc")
    until(lambda: net.listing().get("zone_can_be_lost"), 120, "no zone can be lost")
    for away in net.members[:2]:
        away.kill()
    until(accepts, 60, "mail stops without a zone")
    until(lambda: all(map(misses_two, net.members[2:])), 60, "the zone stays in the view")
    if not CONTROL:
        member.cli("member zone", "5", "b", show=True)
    words = None
    # The first may pass before this member has applied the change.
    if not all(within(accepts, 30) for _ in range(2)):
        words = f"no send is accepted, and `doctor` exits {member.cli('doctor').returncode}"
    for it in net.members:
        it.kill()
        it.lose_memory()
    return words


run(test)
