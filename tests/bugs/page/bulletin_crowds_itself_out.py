"""docs/page.md: a bulletin passes over only "each office that lacks that room".

A link with 40 MiB of the outbox sends files of 7 and 6 MiB to 24 offices. The office asks about many of them at once,
and the questions must not take each other's room. --control: there are two offices.
"""

import os

from rig.mail import draft, send_draft
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run


def test():
    hq, *field = Network(3 if CONTROL else 25, 48).offices
    for office in field:
        office.stop()
    for name, sizes in [("small", [7, 6]), ("large", [13])]:
        staff = hq.scoped(name, "--can", "send,read", "--outbox-mb", 40)
        id = draft(staff, field, "The new maps.", [os.urandom(size * MIB) for size in sizes], bulletin=True)
        status, answer = send_draft(staff, id)
        reached = {it["to"] for it in staff.get("/v1/messages?limit=1000")["messages"]}
        if len(reached) < len(field):
            return f"with files of {sizes} MiB it goes to {len(reached)} offices of {len(field)}: {status} {answer}"


run(test)
