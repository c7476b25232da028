"""A scoped token sends a file of 36 MiB from the page. The recipient's part of the empty outbox is 40 MiB. It must go,
or be refused at once. --control: the office's own token.
"""

import os

from rig.files import outbox_mib
from rig.mail import draft, send_draft
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, within


def test():
    net = Network(2, 48)
    a, b = net.offices
    a.restart("outbox_mb_per_recipient = 40")
    net.ready()
    staff = a if CONTROL else a.scoped("staff", "--can", "send,read")
    id = draft(staff, [b], "", [os.urandom(36 * MIB)])
    answer = send_draft(staff, id)
    taken = [it["bytes"] for it in a.get("/v1/messages")["messages"]]
    if (answer[0], taken) not in [(204, [36 * MIB]), (507, [])]:
        return f"messages of {taken} bytes went, and the page hears {answer}"
    if not (taken or within(lambda: outbox_mib(a) == 0, 30)):
        return f"the file was refused, and {outbox_mib(a)} MiB of it are kept"


run(test)
