"""A file of 62 MiB goes to a reader that collects pieces as they come, with 100 MiB of room. 40 MiB of letters lie
uncollected on another channel. docs/store.md says that such a reader gets all pieces. --control: no letters."""

import os

from rig.disks import free_mib, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=3, relays=48)
    net.ready()
    a, b, c = net.offices
    own_disk(b, 128 + (100 if CONTROL else 140))
    for _ in range(0 if CONTROL else 10):
        c.await_state(c.send(b, os.urandom(4 * MIB), "&channel=letters"), "delivered")
    sent = a.cli("send", "--to", b.name, "--channel", "files", given=os.urandom(62 * MIB))
    need(sent.returncode == 0, "not accepted")
    until(b.serves, 10, "it is off")
    got = []

    def collect():
        got.extend(ids := [it["id"] for it in b.inbox("?channel=files")])
        need(not ids or b.collect(*ids) == 204, "not collected")
        return len(got) == 16

    if not within(collect, 70, 0.3):
        return f"a reader of pieces got {len(got)} of 16, with {free_mib(b) - 128} MiB of room: {a.fate(sent.out)}"


run(test)
