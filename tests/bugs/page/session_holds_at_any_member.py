"""The page's credential from one member must work at each, and at none once its token is revoked.

--control: the token itself is used.
"""

from rig.group import Group
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Group()
    net.healthy()
    first = net.members[0]
    tokens = [first.token, first.scoped("amina", "--can", "send,read").token]
    own, scoped = (it if CONTROL else first.json("POST", "/v1/session", token=it)["credential"] for it in tokens)

    def answers(credential):
        return [member.call("GET", "/v1/mail?folder=inbox", token=credential)[0] for member in net.members]

    if (got := answers(own) + answers(scoped)) != [200] * 6:
        return f"the members answer {got}"
    must("token", "revoke", "amina", "--dir", net.members[1].dir)
    if (got := answers(scoped)) != [401] * 3:
        return f"after the revocation the members answer {got}"


run(test)
