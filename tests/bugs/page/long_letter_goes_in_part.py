"""docs/page.md: "a letter is accepted only if the outbox has room for all of it".

An office that is off has 8 MiB left of its part of the outbox. A letter of 16 MiB to it and to another must stay a
draft, however its files are cut. A bulletin must give each office all of its parts, or none.

--control: there is room.
"""

import os

from rig.mail import draft, send_draft
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def test():
    hq, *field = Network(3, 48).offices
    hq.restart(f"outbox_mb_per_recipient = {200 if CONTROL else 24}")
    hq.ready()
    for office in field:
        office.stop()
    hq.send(field[1], os.urandom(16 * MIB))
    for sizes, bulletin in [([16], False), ([4] * 4, False), ([16], True)]:
        earlier = {it["id"] for it in hq.get("/v1/messages")["messages"]}
        letter = draft(hq, field, "Go by the maps.", [os.urandom(size * MIB) for size in sizes], bulletin=bulletin)
        status = send_draft(hq, letter)[0]
        new = [it["to"] for it in hq.get("/v1/messages")["messages"] if it["id"] not in earlier]
        counts = [new.count(office.name) for office in field]
        if not set(counts) <= {0, 1 + len(sizes)}:
            return f"a letter with files of {sizes} MiB gets {status}, and its offices get {counts} parts"
        need(status == (204 if CONTROL or bulletin else 507), f"Send gets {status}")


run(test)
