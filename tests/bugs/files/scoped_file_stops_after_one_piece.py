"""A scoped token sends a file of 36 MiB from the page. The recipient's part of the empty outbox is 40 MiB. It must go,
or be refused at once. --control: the office's own token.
"""

import os

from rig.mail import draft, send_draft
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48)
    a, b = net.offices
    a.restart("outbox_mb_per_recipient = 40")
    net.ready()
    staff = a if CONTROL else a.scoped("staff", "--can", "send,read")
    id = draft(staff, [b], "", [os.urandom(36 * MIB)])
    answer = send_draft(staff, id)
    taken = len(a.get("/v1/messages")["messages"])
    if 0 < taken < 9:
        return f"{taken} of 9 pieces went, and the rest is refused: {answer}"


run(test)
