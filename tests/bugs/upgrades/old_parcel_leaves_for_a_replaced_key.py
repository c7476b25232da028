"""Promise: "No parcel leaves for a mailbox once its addressee's key is known to be revoked or replaced"
(docs/internals/mailbox-protocol.md).

Under 0.6 a report is sealed for a mailbox that is off, and then arrives directly. All are upgraded. The recipient's
key is replaced, and the sender hears of that. The mailbox then comes back, and must not get the parcel.

--control: this version sealed it.
"""

import os
import re

from rig.network import Network
from rig.program import PROGRAM, must, release
from rig.verdict import CONTROL, run, until, within

SIZE = 2 << 20


def test():
    old = PROGRAM if CONTROL else release("0.6")
    net = Network(3, 48, program=old)
    for node in net.relays + net.offices:
        node.program = old
    a, b, mailbox = net.offices
    b.use_mailbox(mailbox, a)
    mailbox.stop()
    report = a.send(b, os.urandom(SIZE))
    until(lambda: a.get("/v1/status")["store"]["outbox_messages"] > 1, 60, "no parcel is made")
    b.start()
    until(b.drain, 60, "the report does not arrive directly")
    a.await_state(report, "collected")
    net.down()

    for node in net.relays + net.offices:
        node.program = PROGRAM
    for node in [*net.relays, a]:
        node.launch()
    a.ready()

    def has_large_parcel():
        ledgers = [it for it in a.get("/v1/audit")["ledgers"] if it["to"] == mailbox.name]
        arrived = [it["shape"] for it in ledgers if it["state"] in ("delivered", "collected")]
        return any(shape["k"] * shape["share_len"] > SIZE for shape in arrived)

    key = max(re.findall(r"\S+", must("init", "office", "--dir", net.home / "successor")), key=len)
    must("delegate", "succeed", "--dir", net.keys / "delegate", b.name, "--key", key, "--office", a.dir)
    until(lambda: key in must("roster", "show", a.dir, "--json"), 30, "the sender has not heard of the successor")
    mailbox.start()
    if within(has_large_parcel, 20, 0.5):
        received = mailbox.metric("received_bytes_total") / SIZE
        return f"a report sealed to the replaced key reached the mailbox, in {received:.1f} times its bytes"


run(test)
