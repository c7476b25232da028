"""A stranger asks `/healthz` for the proof of a scoped token that version 0.3 made, by its name, before and after its
revocation. With --members the office has grown by then.

--control: this version made the token.
"""

import http.client
import sys

from rig.group import Group
from rig.program import PROGRAM, must, release
from rig.verdict import CONTROL, need, run


def proof(link):
    link.request("HEAD", f"/healthz?challenge={'a' * 32}&token=clerk")
    with link.getresponse() as answer:
        return answer.getheader("Splitmesh-Proof")


def test():
    maker = PROGRAM if CONTROL else release("0.3")
    net = Group(members=1, offices=1, program=maker)
    (office,) = net.offices
    must("token", "create", "--dir", office.dir, "clerk", "--can", "send", program=maker)
    office.restart()
    if "--members" in sys.argv:
        net.add()
        net.healthy(spare=0)
    link = http.client.HTTPConnection(office.address, timeout=30)
    before = need(proof(link), "no proof")
    need(proof(link) == before, "the proof changes by itself")
    must("token", "revoke", "--dir", office.dir, "clerk")
    if proof(link) != before:
        return "a stranger who knows only a token's name sees when it is revoked"


run(test)
