"""Six of twelve operators are dead. The anchor and a safe plan are left, and notes arrive. A large file then waits for
the lost links, and the notes of another channel must not wait with it.
Control: no file is sent.
"""

import json
import time

from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(3, 96)
    net.ready()
    _, sender, recipient = net.offices
    operators = [it["operator"] for it in json.loads((net.home / "net/nodes.json").read_text())["relays"]]
    until(lambda: sender.get("/v1/status")["margin"]["anchor_vouches"], 120, "the anchor is not on duty")
    for relay, operator in zip(net.relays, operators, strict=True):
        if operator in sorted(set(operators))[:6]:
            relay.kill()

    def send(channel, size):
        return sender.send(recipient, bytes(size), f"&channel={channel}")

    sender.await_state(send("notes", 4000), "delivered")
    if not CONTROL:
        send("files", 20 << 20)
    for _ in range(3):
        time.sleep(1)
        note = send("notes", 4000)
        if not within(lambda id=note: sender.state(id) != "waiting", 15, 0.2):
            return f"a file that awaits links holds up notes: one reads {sender.message(note)['reason']} after 15 s"


run(test)
