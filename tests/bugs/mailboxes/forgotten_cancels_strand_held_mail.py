"""Promise: once a message reads `held` "its sender may then be switched off", and "mail arrives in the recipient's next
shift" (docs/mailboxes.md).

Trigger: plain use. Three notes are held on each of 90 channels, and each middle one is cancelled.
--control: all are on one channel, with as many separate cancels.
"""

import time

from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    b.use_mailbox(box, a)
    ids = a.batch(b, [({"Channel": f"case-{0 if CONTROL else n // 3}"}, b"note") for n in range(270)])
    until(lambda: a.fates(ids) == {("held", None): len(ids)}, 90, "the mail is not held", 1)
    wrong = ids[1::3]
    for id in wrong:
        a.json("DELETE", f"/v1/messages/{id}")
    time.sleep(5)
    a.stop()
    b.start()
    right = set(ids) - set(wrong)

    def missing():
        return right - {it["id"] for it in b.inbox()}

    if not within(lambda: not missing(), 30, 0.5):
        return f"{len(missing())} of {len(right)} held notes that were not cancelled never came"


run(test)
