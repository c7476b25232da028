"""docs/page.md: "a letter is accepted only if the outbox has room for all of it".

A link with 12 MiB of the outbox, all free, sends files of 2 and 9 MiB. The letter must go whole, or stay a draft.

--control: the files have 3 and 8 MiB, and so go in one commit.
"""

import os

from rig.mail import draft, send_draft
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    for number in range(3):
        writer = a.scoped(f"writer{number}", "--can", "send,read", "--outbox-mb", 12)
        files = [os.urandom(size * MIB) for size in ((3, 8) if CONTROL else (2, 9))]
        status = send_draft(writer, draft(writer, [b], "The lists.", files))[0]
        accepted = len(writer.json("GET", "/v1/messages")["messages"])
        if (status, accepted) not in [(204, 3), (507, 0)]:
            return f"a letter of 11 MiB gets {status}, and goes in part: {accepted} of 3 messages"
        b.take(accepted, 60)


run(test)
