"""`send --key K` of a large file is refused for lack of room, and repeated once there is some. If it then exits 0, the
recipient must have the file. --control: no key.
"""

import os

from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    net = Network()
    net.ready()
    sender, office, _ = net.offices
    body, path, out = os.urandom(40 << 20), net.home / "survey.zip", net.home / "out"
    path.write_bytes(body)

    def send(*more):
        key = [] if CONTROL else ["--key", "survey-7"]
        return sender.cli("send", "--to", office.name, *key, *more, path, show=True)

    sender.restart("outbox_mb = 100", "spares_give_way = true")  # a quarter for one recipient
    need(send().returncode == 1, "it was not refused")
    if left := sender.get("/v1/messages")["messages"] + office.inbox():
        return f"a refused file has left {left}"
    sender.restart("outbox_mb = 1000", "spares_give_way = false")
    again = send("--wait")
    office.cli("recv", "--out", out, show=True)
    if again.returncode or [it.read_bytes() == body for it in out.iterdir()] != [True]:
        return f"send --wait exits {again.returncode}, and the recipient has {list(out.iterdir())}"


run(test)
