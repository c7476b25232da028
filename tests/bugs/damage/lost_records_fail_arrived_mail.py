"""docs/store.md, "Damage": `repair --lose-mail` gives up only what is lost.

Trigger: two notes and a file arrive by mailbox while their sender is off. The mailbox goes down with the receipt,
and the recipient's table `records` is lost beyond the parity. The mail is still in the inbox, so it must not fail.
--control: no page is lost.
"""

import os

from rig.disks import PAGE, lose_parity, root_page, zero_database
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(3, 48)
    a, b, box = net.offices
    b.use_mailbox(box, a)
    ids = [a.send(b, os.urandom(size)) for size in (10, 9 * MIB, 10)]
    a.await_state(ids[-1], "held")
    a.stop()
    b.start()
    until(lambda: len(b.inbox()) == 3, 60, "the mail did not arrive")
    b.stop()
    box.stop()
    if not CONTROL:
        at = root_page(b, "records")
        lose_parity(b)
        zero_database(b, at, PAGE)
    need(b.cli("repair", "--lose-mail", show=True).returncode == 0, "the repair failed")
    b.start(), a.start()
    within(lambda: {*map(a.state, ids)} <= {"delivered", "failed"}, 90)
    need(len(b.inbox()) == 3, "the inbox has changed")
    if a.said("impersonated"):
        return "its sender is told that its key is stolen"
    if {*map(a.state, ids)} != {"delivered"}:
        return f"mail that is in its recipient's inbox reads {a.fates(ids)}"


run(test)
