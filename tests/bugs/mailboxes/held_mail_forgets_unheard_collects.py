# Expected to fail: collected notes read `unconfirmed`
"""Collected mail reads `collected` at its sender (docs/api.md).

Trigger: the recipient collects mail in 4,096 queues while its sender is off, and then fetches one held note of a new
queue from its mailbox. To make room it forgets an eighth of its cursors, of which the sender has not heard.
Control: the sender is on, and hears of the collect, before that note is fetched.
"""

from collections import Counter

from rig.network import Network
from rig.strain import MOST_QUEUES, leave_uncollected
from rig.verdict import CONTROL, run, until


def test():
    net = Network(offices=3, relays=48)
    net.ready()
    field, hub, mailbox = net.offices
    hub.use_mailbox(mailbox, field)
    hub.start()
    hub.ready()
    leave_uncollected(field, hub, MOST_QUEUES)
    hub.stop()
    note = field.send(hub, b"held", "&channel=c0")
    field.await_state(note, "held")
    mailbox.stop()
    if not CONTROL:
        field.stop()
    hub.start()
    got = []
    until(lambda: got.extend(hub.drain()) or len(got) >= MOST_QUEUES, 60, "the backlog is not listed")
    if CONTROL:
        until(lambda: field.metric("outbox_messages") <= 1, 120, "the sender does not hear of the collect")
        field.stop()
    mailbox.start()
    until(lambda: got.extend(hub.drain()) or note in got, 120, "the held note does not come")
    field.start()
    until(lambda: field.can_send() and field.metric("outbox_messages") == 0, 120, "the sender's mail does not settle")
    fates = Counter((it["state"], it["reason"]) for it in field.get("/v1/messages")["messages"])
    if count := fates["delivered", "unconfirmed"]:
        return f"with no fault, {count} collected notes read `unconfirmed`"


run(test)
