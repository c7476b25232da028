"""Mail is `held` at a mailbox under 0.4, and its sender is switched off, as that state allows. All are upgraded as
CHANGELOG.md says. The recipient's next shift must bring the mail.

--control: the mail is sent after the upgrade.
"""

from rig.network import Network
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, run


def test():
    old = release("0.4")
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
    if b.take(1, 120) != [(id, b"held over the upgrade")]:
        return "held mail was dropped"


run(test)
