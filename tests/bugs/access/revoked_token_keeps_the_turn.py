"""A program with a scoped token has the turn to read, and its token is revoked. `recv` must then get the mail.

--control: the program closes its connection.
"""

from http.client import HTTPConnection

from rig.mail import deliver
from rig.network import Network
from rig.program import must, spawn
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(2, 48)
    a, b = net.offices
    net.ready()
    token, link = b.scoped("laptop", "--can", "read").token, HTTPConnection(b.address)
    link.request("POST", "/v1/inbox/turns", headers={"Authorization": f"Bearer {token}"})
    need((turn := link.getresponse()).status == 200 and turn.readline(), "it gets no turn")
    must("token", "revoke", "--dir", b.dir, "laptop")
    if CONTROL:
        link.close()
    id = deliver(a, b, b"road closed")
    spawn(b.command("recv", "--out", net.home / "mail"))
    if not within(lambda: a.state(id) == "collected", 20):
        return "the revoked token keeps the turn, and `recv` saves nothing in 20 s"


run(test)
