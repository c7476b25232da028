"""A mailbox is down. Each time that its office is off, a sender seals a parcel, which cannot leave. The mail then goes
directly and is collected, and the parcels stay, for 30 days. No list shows them and nobody can cancel them. Neither
revoking that mailbox nor a restart frees them. Control: the mailbox is up.
"""

import os

from rig.files import outbox_mib
from rig.network import Network
from rig.office import MIB
from rig.program import must
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=3, relays=48)
    net.ready()
    sender, recipient, mailbox = net.offices
    sender.restart("outbox_mb = 32")
    recipient.use_mailbox(mailbox, sender)
    if not CONTROL:
        mailbox.kill()

    def send():
        return sender.try_send(recipient, os.urandom(6 * MIB))

    def is_sealed(id):
        return sender.state(id) == "held" or sender.metric("outbox_messages") >= before + 2

    for _ in range(6):
        before = sender.metric("outbox_messages")
        if not (id := send()):
            break
        until(lambda id=id: is_sealed(id), 60, "no parcel is sealed")
        recipient.start()
        need(recipient.take(1, 60), "the mail did not arrive")
        sender.await_state(id, "collected")
        within(lambda: not CONTROL or outbox_mib(sender) < 1, 30)
        recipient.stop()

    must("delegate", "revoke", "--dir", net.keys / "delegate", mailbox.name, "--office", sender.dir)
    recipient.start()
    sender.restart()
    sender.ready()
    states = {message["state"] for message in sender.json("GET", "/v1/messages")["messages"]}
    need(states == {"collected"}, f"the mail reads {states}")
    if not within(lambda: outbox_mib(sender) < 1, 10):
        held = f"the outbox holds {outbox_mib(sender):.0f} of 32 MiB though all its mail has been collected"
        return held if send() else f"{held}, and refuses a send"


run(test)
