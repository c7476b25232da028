# Expected to fail: a held note does not pass
"""A mailbox holds a report of 8 MiB, and then a note on another channel. Their recipient has room only for the note,
which must arrive though the sender is off.

--control: there is no report.
"""

import os

from rig.disks import fill, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    own_disk(b, 400)
    b.use_mailbox(box, a)
    mail = [("reports", os.urandom(8 * MIB)), ("notes", b"note")]
    for channel, body in mail[CONTROL:]:
        a.await_state(a.send(b, body, f"&channel={channel}"), "held")
    a.stop()
    fill(b, 128 + 12)
    b.start()
    b.ready()
    if not within(lambda: b.inbox("?channel=notes"), 30):
        return "a held note does not pass a report for which there is no room"


run(test)
