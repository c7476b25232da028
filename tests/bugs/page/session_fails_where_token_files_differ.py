"""docs/members.md: "scoped tokens hold at all of them", and each member has its own `token`.

Each member's file is another, and two of their clocks are ten minutes off. The page must work at each, though two pass
its requests on to the third. --control: the files are the same.
"""

import os

from rig.group import Group
from rig.program import must
from rig.verdict import CONTROL, need, run

FAKE_TIME = {"LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def test():
    net = Group()
    net.healthy()
    amina = net.members[0].scoped("amina", "--can", "send,read").token
    for member, skew in zip(net.members[1:], ["+600", "-600"], strict=True):
        member.stop()
        if not CONTROL:
            member.token = os.urandom(32).hex()
            (member.dir / "token").write_text(member.token)
        member.start(**FAKE_TIME, FAKETIME=skew)
        net.healthy()
    sessions = [(it, it.json("POST", "/v1/session", token=amina)["credential"]) for it in net.members]

    def answers(alter=str):
        return [it.call("GET", "/v1/mail?folder=inbox", token=alter(credential))[0] for it, credential in sessions]

    if (got := answers()) != [200] * 3:
        return f"the members answer their own credentials with {got}"
    need(answers(lambda it: it[:-64] + "0" * 64) == [401] * 3, "a made-up credential is not refused")
    must("token", "revoke", "amina", "--dir", net.members[1].dir)
    if (got := answers()) != [401] * 3:
        return f"after the revocation the members answer {got}"


run(test)
