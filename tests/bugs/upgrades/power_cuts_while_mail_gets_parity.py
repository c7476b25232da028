"""A plain office of 0.6 has an inbox, spares, queued notes and bulletins. Its power is cut, or its disk is full,
time after time while the upgrade writes them again. None may be lost. --control: nothing interrupts it.
"""

import itertools
import os
import random

from rig.disks import PAGE
from rig.group import Group
from rig.office import MIB, digest
from rig.power import Disk
from rig.program import release
from rig.verdict import CONTROL, need, run, say, until

DRAW = random.Random(1)


def some_blocks(_name, synced, written):
    versions = [synced.ljust(len(written), b"\0")[: len(written)], written]
    return b"".join(DRAW.choice(versions)[at : at + PAGE] for at in range(0, len(written), PAGE))


def interrupt(office):
    disk = Disk(office.data)

    def serves_with(kind, file):
        office.launch(**disk.env(kind=kind, at=2, only=f"sync {office.data}/{file}\n"))
        until(lambda: office.is_dead() or office.serves(), 90, "it neither serves nor exits")
        serves = not office.is_dead()
        need(kind == "kill" or office.said("cannot give older mail its parity"), "the disk was never full")
        office.kill()
        disk.cut(content=some_blocks)
        return serves

    serves_with("enospc", "bodies")
    cuts = next(n for n, file in enumerate(itertools.cycle(["bodies", "commits"])) if serves_with("kill", file))
    say(cuts, "cuts")
    need(cuts >= 4, "it was hardly interrupted")


def test():
    net = Group(members=1, offices=3, program=release("0.6"))
    net.ready()
    hub, away, field = net.offices
    bodies = [os.urandom(n * MIB // 4) for n in range(1, 8)]
    inbox, spares = ({a.send(b, body): digest(body) for body in bodies} for a, b in [(field, hub), (hub, field)])
    for sender, ids in (field, inbox), (hub, spares):
        sender.await_state(list(ids)[-1], "delivered")
    away.stop()
    field.stop()
    queued = {}
    for body in (os.urandom(3 * MIB) for _ in range(4)):
        hub.json("POST", "/v1/bulletins", body)
        for id, message in net.states().items():
            (queued if message["to"] == away.name else spares).setdefault(id, digest(body))
    notes = [b"note %d" % n for n in range(600)]
    queued |= zip(hub.batch(away, [({}, note) for note in notes]), map(digest, notes), strict=True)
    net.down()
    if not CONTROL:
        interrupt(hub)
    for node in *net.relays, hub:
        node.launch()
    hub.ready()
    if any(digest(hub.call("GET", f"/v1/inbox/{id}")[1]) != body for id, body in inbox.items()):
        return "its inbox is damaged"
    if missing := net.deliver(away, queued) or net.deliver(field, spares):
        return f"these never arrive: {missing}"


run(test)
