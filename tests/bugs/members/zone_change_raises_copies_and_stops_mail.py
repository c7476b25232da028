"""docs/members.md, of zones: "A change that would stop mail while some members are away is refused."

Five members stand in zones a, a, a, b and c. Zone a is away, and the office goes on. One of its machines is to be moved
to b, and is given that zone before it starts there. The change must be refused, or mail must go on.

--control: no change.
"""

from rig.group import Group
from rig.load import Load
from rig.verdict import CONTROL, need, run, say, until
from rig.zones import one_line


def test():
    net = Group(members=5)
    net.healthy(spare=2)
    net.set_zones("aaabc")
    until(lambda: net.listing().get("zone_can_be_lost"), 60, "no zone can be lost")
    load, witness = Load(net, streams=1), net.members[4]
    for member in net.members[:3]:
        member.kill()
    need(load.moves(), "no mail moves without zone a")
    if not CONTROL:
        done = witness.cli("member zone", "3", "b")
        say(done.returncode, done.out, done.err)
    if not load.moves(45):
        answer = witness.call("POST", "/v1/messages?to=office-2", b"x")
        return (
            f"`member zone` exits {done.returncode}, and no mail moves. A send gets {answer}. "
            f"{one_line(witness.cli('member list').out)[:400]}"
        )
    return load.finish()


run(test)
