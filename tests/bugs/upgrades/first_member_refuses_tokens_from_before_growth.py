"""Scoped tokens hold at all members (docs/members.md). An office of 0.6 makes a token, grows, and is upgraded.

--control: the token is made after it has grown.
"""

from rig.group import Group, upgrade
from rig.program import must, release
from rig.verdict import CONTROL, need, run

OLD = release("0.6")


def test():
    net = Group(1, program=OLD)
    net.ready()
    (hub,) = net.members

    def make_token():
        return must("token", "create", "--dir", hub.dir, "amina", "--can", "read", program=OLD)

    def answers():
        return [member.call("GET", "/v1/inbox", token=token)[0] for member in net.members]

    token = None if CONTROL else make_token()
    for number in 2, 3:
        member = hub.at(net.home / f"member-{number}", f"127.0.0.1:800{number}")
        places = "--own-address", "127.0.0.1:8101", "--address", f"127.0.0.1:810{number}", "--api", member.address
        must("member", "add", "--dir", hub.dir, *places, "--out", member.dir, program=OLD)
        member.start(OLD)
        net.members.append(member)
    token = token or make_token()
    need(answers() == [200] * 3, "the token does not work under 0.6")
    for member in net.members:
        member.stop()
    need(upgrade(net.members, OLD), "the members do not serve")
    if (statuses := answers()) != [200] * 3:
        return f"a token that nobody revoked gets {statuses} from the members"


run(test)
