"""Mail is `held` at a mailbox under an earlier release, and its sender is switched off, as that state allows. All are
upgraded. The recipient's next shift must bring what 0.5 or 0.6 sealed. What 0.4 sealed has no signature, so it must
come within three shifts of each office, which are never on together.

--control: the mail is sent after the upgrade.
"""

import time

from rig.network import Network
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, run


def is_lost(old, senders_shifts):
    net = Network(relays=48, program=old)
    a, b, mailbox = net.offices
    for node in net.relays + net.offices:
        node.program = old
    b.use_mailbox(mailbox, a)

    def send():
        id = a.send(b, b"held over the upgrade")
        a.await_state(id, "held")
        return id

    id = None if CONTROL else send()
    net.down()
    for node in net.relays + net.offices:
        node.program = PROGRAM
    for node in [*net.relays, mailbox]:
        node.launch()
    mailbox.ready()
    if CONTROL:
        a.start()
        id = send()
        a.stop()
    b.start()
    for _ in range(senders_shifts):
        if b.inbox("?wait_s=15"):
            break
        b.stop()
        a.start()
        a.ready()
        time.sleep(20)
        a.stop()
        b.start()
    taken = b.take(1, 120)
    net.down()
    return taken != [(id, b"held over the upgrade")]


def test():
    for old, senders_shifts in (release("0.6"), 0), (release("0.5"), 0), (release("0.4"), 3):
        if is_lost(old, senders_shifts):
            return f"held mail was dropped in the upgrade from {old}"


run(test)
