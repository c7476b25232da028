"""`held` means that the mailbox has it, the sender may be switched off, and it arrives in the recipient's next shift
(docs/mailboxes.md).

A sender leaves a report and a note at the mailbox, and is switched off. The recipient is switched off halfway through
fetching the report. The root then raises the policy by one spy. Both must arrive in the recipient's next shift.

--control: the charter changes in a way that tightens nothing.
"""

import os
import time

from rig.network import Network
from rig.secrecy import MORE_SLOTS, ONE_MORE_SPY, change_charter
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=4, relays=96)
    net.ready()
    _, a, b, mailbox = net.offices
    b.use_mailbox(mailbox.name, a)
    ids = [a.send(b, os.urandom(size)) for size in (2 << 20, 100)]
    for id in ids:
        a.await_state(id, "held")
    a.stop()

    def ledgers():
        return len(mailbox.get("/v1/audit")["ledgers"])

    before = ledgers()
    b.configure("downlink_kbit_s = 1000")
    b.start()
    until(lambda: ledgers() > before, 60, "the mailbox passes nothing on")
    time.sleep(3)
    need(not b.inbox(), "the report has come already")
    b.stop()
    b.configure("downlink_kbit_s = 100000")

    change_charter(net, *MORE_SLOTS if CONTROL else ONE_MORE_SPY)
    b.start()
    got = b.take(2, 40)
    if len(got) < 2:
        a.start()
        within(lambda: "held" not in map(a.state, ids), 30)
        time.sleep(5)
        return f"{len(got)} of 2 held messages came in a shift of 40 s. Once their sender is back: {a.fates(ids)}"


run(test)
