"""A cancel stops held mail (docs/mailboxes.md). Another program has filled the mailbox's disk when the cancel comes,
and it has room again only after the sender has gone off.

--control: the disk is not filled.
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
    notes = {left_mib: a.send(b, b"pay the wrong account", f"&channel=pay{left_mib}") for left_mib in (50, 0)}
    other = a.send(b, b"a report")
    for id in *notes.values(), other:
        a.await_state(id, "held")
    with filled_for_a_while(box, 300 if CONTROL else 50):
        a.json("DELETE", f"/v1/messages/{notes[50]}")
        time.sleep(8)
        with filled_for_a_while(box, 200 if CONTROL else 0):
            a.json("DELETE", f"/v1/messages/{notes[0]}")
            time.sleep(12)
            a.stop()
    b.start()

    def arrived():
        return {it["id"] for it in b.inbox()}

    until(lambda: other in arrived(), 60, "the report did not arrive")
    if within(lambda: len(arrived()) > 1, 3):
        return f"cancelled notes arrived, with {[mib for mib, id in notes.items() if id in arrived()]} MiB free"


run(test)
