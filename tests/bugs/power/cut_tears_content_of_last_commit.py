"""Content is synced beside the flush of its commit. The power fails after the flush and before that sync has ended: at
the sender as it accepts and as it keys, and at the recipient. No message may fail, be damaged or arrive twice.

--control: the content has reached the disk too.
"""

from rig.keeping import starts
from rig.network import Network
from rig.power import cut_in_sync_of_content
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(6, 48)
    net.ready()
    for step, sender, recipient in zip(
        ["accepts", "keys", "delivers"], net.offices[::2], net.offices[1::2], strict=True
    ):
        body = step.encode() * 5000
        office = recipient if step == "delivers" else sender
        cut_in_sync_of_content(office, 2 if step == "keys" else 1, sender, recipient, body, is_torn=not CONTROL)
        if not starts(office):
            return f"cut as it {step}, it does not start: {office.last_words()}"
        id = sender.insist(recipient, body)
        if recipient.take(1, 60) != [(id, body)]:
            return f"cut as it {step}, the message does not arrive: it is {sender.state(id)}"
        if not within(lambda sender=sender, id=id: sender.state(id) == "collected", 60) or recipient.inbox():
            return f"cut as it {step}, the message ends as {sender.state(id)}"
        need(CONTROL or office.said("is undone"), f"as it {step}, no flush had overtaken the content")


run(test)
