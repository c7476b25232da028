"""A file of 90 MiB goes to an office with 140 MiB of room above its reserve. It must hold up no other channel, go on
once room is freed, and reach a reader that collects piece by piece. --control: 50 MiB.
"""

import os

from rig.disks import fill, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    own_disk(b, 128 + 140)
    body = os.urandom((50 if CONTROL else 90) * MIB)
    count = -(-len(body) // (4 * MIB))

    def send_until_it_stops():
        sent = a.cli("send", "--to", b.name, given=body)
        id = need(sent.returncode == 0 and sent.out.strip(), "not accepted")
        until(lambda: a.fate(id) in [("waiting", "recipient_full"), ("delivered", None)], 120, "it goes on and on")

    send_until_it_stops()
    note = a.send(b, os.urandom(6 * MIB), "&channel=other")
    if not within(lambda: a.state(note) == "delivered", 60):
        return f"mail on another channel is {a.fate(note)}"
    b.collect(note)
    for filler in b.data.glob("filler-*"):
        filler.unlink()
    if not within(lambda: len(b.inbox()) == count, 120):
        return "the file does not go on once there is room"
    b.drain()
    fill(b, 128 + 140)
    send_until_it_stops()
    if b"".join(piece for _, piece in b.take(count, 240)) != body:
        return "a reader of pieces does not get them all"


run(test)
