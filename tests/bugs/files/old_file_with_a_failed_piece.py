"""Under 0.5, the first piece of two large files is cancelled. One file's other pieces arrive before the upgrade, and
the other's after it. Neither can be whole, so the id that `send` printed must read `failed`, also once the recipient
has collected those pieces. --control: nothing is cancelled.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.program import must, release
from rig.verdict import CONTROL, run, until, within

OLD = release("0.5")


def test():
    net = Network(offices=2, relays=48, program=OLD)
    net.ready()
    a, b = net.offices

    def send(channel):
        b.stop()
        id = must("send", "--dir", a.dir, "--to", b.name, "--channel", channel, given=os.urandom(9 * MIB), program=OLD)
        if not CONTROL:
            a.json("DELETE", f"/v1/messages/{a.get(f'/v1/messages?channel={channel}')['messages'][0]['id']}")
        return id

    def is_settled():
        return all(it["state"] in ("delivered", "failed") for it in a.json("GET", "/v1/messages")["messages"])

    ids = [send("before")]
    b.start(OLD)
    until(is_settled, 120, "the pieces do not arrive")
    ids.append(send("after"))
    net.down()
    net.start()
    until(is_settled, 120, "the pieces do not arrive after the upgrade")
    if (states := [a.state(id) for id in ids]) != ["delivered" if CONTROL else "failed"] * 2:
        return f"the files read {states}"

    def is_collected():
        b.drain()
        return not a.json("GET", "/v1/messages?state=delivered")["messages"]

    if not within(is_collected, 60, 0.5):
        return "the sender does not hear of the collect"
    if (states := [a.state(id) for id in ids]) != ["collected" if CONTROL else "failed"] * 2:
        return f"once their pieces are collected, the files read {states}"


run(test)
