"""Promise: once a message reads `held` "its sender may then be switched off", and "mail arrives in the recipient's next
shift" (docs/mailboxes.md).

Trigger: plain use. Every second one of 2,400 held notes is cancelled. --control: only 900 of those are.
"""

import time

from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    b.use_mailbox(box, a)
    sent = [id for _ in range(6) for id in a.batch(b, [({}, b"note")] * 400)]
    a.await_state(sent[-1], "held")
    cancelled = sent[1::2][: 900 if CONTROL else None]
    for id in cancelled:
        a.json("DELETE", f"/v1/messages/{id}")
    time.sleep(10)
    a.stop()
    b.start()
    missing = set(sent) - set(cancelled)

    def has_all():
        missing.difference_update(b.drain())
        return not missing

    # The recipient's receipts stay there.
    until(lambda: has_all() or box.metric("outbox_messages ") < 50, 180, "the mailbox did not empty")
    if not within(has_all, 15):
        return f"{len(missing)} held notes that were not cancelled never came in a long shift"


run(test)
