"""docs/page.md: "a letter is accepted only if the outbox has room for all of it".

A personal link has 7 MiB left of its part of the outbox, and sends a text with a file of 9 MiB. The letter must be
refused whole, and stay a draft.

--control: the file has 8 MiB, and does not fit either.
"""

from rig.mail import draft, send_draft
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices
    amina = a.scoped("amina", "--can", "send,read", "--outbox-mb", 7)
    letter = draft(amina, [b], "Use the attached list, and destroy the old one.", [bytes((8 if CONTROL else 9) * MIB)])
    need(send_draft(amina, letter)[0] == 507, "the letter is not refused")
    for message in a.json("GET", "/v1/messages")["messages"]:
        a.await_state(message["id"], "delivered")
    if b.inbox():
        kind = amina.json("GET", f"/v1/mail/{letter}")["kind"]
        return f"a letter of 9 MiB gets 507 and reads `{kind}`, and its text has arrived without its file"


run(test)
