# Takes minutes.
"""Promise: once a message reads `held` "its sender may then be switched off", and "mail arrives in the recipient's next
shift" (docs/mailboxes.md).

Trigger: plain use. A clerk cancels 120 held notes one by one, and leaves the five behind them, and then the first of
two urgent ones. The recipient has a link of 400 kbit/s, and stays on until the mailbox has nothing left for it.
--control: its link is fast.
"""

import time

from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    b.use_mailbox(box, a)
    wrong = a.batch(b, [({}, b"wrong")] * 120)
    right = a.batch(b, [({}, b"right")] * 5)
    wrong_urgent, urgent = a.batch(b, [({}, b"urgent")] * 2, "&priority=urgent")
    for id in right[-1], urgent:
        a.await_state(id, "held")
    for id in *wrong, wrong_urgent:
        a.json("DELETE", f"/v1/messages/{id}")
        time.sleep(0.1)
    time.sleep(5)
    a.stop()
    if not CONTROL:
        b.configure("downlink_kbit_s = 400")
    b.start()

    def missing():
        return set(right) - {it["id"] for it in b.inbox("?limit=1000")}

    # The recipient's receipts stay there.
    until(lambda: not missing() or box.metric("outbox_messages ") < 5, 240, "the mailbox did not empty", 0.5)
    if not within(lambda: not missing(), 15):
        return f"{len(missing())} of {len(right)} held notes that were not cancelled never came in a long shift"
    if urgent not in b.drain():
        return "an urgent note that was not cancelled never came"


run(test)
