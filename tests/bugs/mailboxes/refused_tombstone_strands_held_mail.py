"""Promise: once a message reads `held` "its sender may then be switched off", and "mail arrives in the recipient's next
shift" (docs/mailboxes.md).

Trigger: the mailbox's disk is full when the first of six held notes is cancelled. Their sender goes off once the others
read `held`, and the disk has room again before the recipient comes. --control: the disk is not filled.
"""

import time

from rig.disks import filled_for_a_while, own_disk
from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    own_disk(box, 400)
    b.use_mailbox(box, a)
    wrong, *right = a.batch(b, [({}, b"note")] * 6)
    last = a.send(b, b"a report", "&channel=reports")
    for id in right[-1], last:
        a.await_state(id, "held")
    with filled_for_a_while(box, 300 if CONTROL else 0):
        time.sleep(2)
        a.json("DELETE", f"/v1/messages/{wrong}")
        time.sleep(12)
        fates = a.fates(right)
        if fates == {("held", None): len(right)}:
            a.stop()
        elif fates != {("waiting", "mailbox_full"): len(right)}:
            return f"the other notes read {fates}"
    if not a.is_dead():
        a.await_state(right[-1], "held")
        a.stop()
    b.start()

    def missing(ids):
        return set(ids) - {it["id"] for it in b.inbox()}

    until(lambda: not missing([last]), 60, "the report did not arrive")
    if not within(lambda: not missing(right), 30):
        return f"{len(missing(right))} of {len(right)} held notes that were not cancelled never came"
    if not missing([wrong]):
        return "the cancelled note came"


run(test)
