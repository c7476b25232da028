"""docs/page.md: "a letter is accepted only if the outbox has room for all of it".

Each office of a bulletin has 6 MiB left of its part of the outbox. A text with a file of 9 MiB must stay a draft.

--control: it is a plain letter to the same offices.
"""

import os

from rig.mail import draft, send_draft
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def test():
    hq, *field = Network(3, 48).offices
    hq.restart("outbox_mb_per_recipient = 10")
    hq.ready()
    for office in field:
        office.stop()
        hq.send(office, os.urandom(4 * MIB))
    letter = draft(hq, field, "Use the attached list.", [os.urandom(9 * MIB)], bulletin=not CONTROL)
    need(send_draft(hq, letter)[0] == 507, "the letter is not refused")
    if len(hq.json("GET", "/v1/messages")["messages"]) > len(field):
        return "a bulletin of 9 MiB gets 507: its text is accepted for all, and its file for none"


run(test)
