"""docs/page.md: "a letter is accepted only if the outbox has room for all of it".

The empty outbox has 10 MiB for a recipient, and a personal link sends a text with a file of 9 MiB. The letter must go
whole, or stay a draft.

--control: the office's own link sends it.
"""

from rig.mail import draft, send_draft
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48)
    a, b = net.offices
    a.restart("outbox_mb_per_recipient = 10")
    net.ready()
    b.stop()
    writer = a if CONTROL else a.scoped("amina", "--can", "send,read")
    status = send_draft(writer, draft(writer, [b], "Use the attached list.", [bytes(9 * MIB)]))[0]
    accepted = len(a.get("/v1/messages")["messages"])
    if (status, accepted) == (507, 1):
        return "a letter of 9 MiB gets 507, and its text is accepted without its file"
    if (status, accepted) not in [(204, 2), (507, 0)]:
        return f"the letter gets {status}, and {accepted} messages are accepted"


run(test)
