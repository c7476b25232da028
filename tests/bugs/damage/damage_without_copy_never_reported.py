"""A delivered message is damaged after its sender's spare has given way. Both offices are online. The sender never
reads `lost_by_recipient`, and the recipient is told for ever that it is being fetched again. Control: the spare is
still there.
"""

import os

from rig.disks import flip, written_by
from rig.mail import deliver
from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network()
    net.ready()
    a, b, c = net.offices
    a.restart("spares_give_way = true")
    secret = a.scoped("program", "--can", "send", "--outbox-mb", 100 if CONTROL else 1).token

    def send():
        message = a.send(b, os.urandom(300_000), token=secret)
        return until(lambda: a.state(message) == "delivered", 30, "not delivered") and message

    message, at, _ = written_by(b, send)
    for _ in range(5):
        send()
    deliver(c, b, b"from another office")
    flip(b, at + 100_000)
    if b.call("GET", f"/v1/inbox/{message}")[0] == 200:
        return None

    def fate():
        return a.json("GET", f"/v1/messages/{message}")

    if not within(lambda: fate().get("reason") == "lost_by_recipient", 120):
        reader, recv = b.call("GET", "/v1/inbox/bodies"), b.cli("recv", "--out", net.home / "out")
        print(reader, recv.returncode, recv.stderr, a.json("GET", "/v1/status")["warnings"])
        return (
            f"after two minutes the sender says {fate()['state']} with no reason, the documented reader gets "
            f"{reader[0]}, and {len(b.inbox())} messages wait"
        )


run(test)
