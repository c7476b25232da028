"""The sender keeps a message until it is collected, and sends it again if the recipient "finds its copy damaged"
(docs/promises.md).

A large file is delivered, and waits uncollected. The root then raises the policy by one spy. One bit of the file then
flips on the recipient's disk. The file must be healed.

--control: the charter changes in a way that tightens nothing.
"""

from rig.disks import flip
from rig.files import File, has_whole, outbox_mib
from rig.network import Network
from rig.secrecy import MORE_SLOTS, ONE_MORE_SPY, change_charter
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(offices=2, relays=96)
    net.ready()
    a, b = net.offices
    file = File(a, b, 13)
    need(file.arrives(90), "the file does not arrive")
    change_charter(net, *MORE_SLOTS if CONTROL else ONE_MORE_SPY)
    kept = outbox_mib(a)

    flip(b, 200_000)
    if not within(lambda: has_whole(b, file.id, file.content), 45, 1):
        counted = a.metric("failed_messages_total")
        return (
            f"the file is not healed. It reads {file.fate()}, {counted:.0f} failures are counted, and its sender "
            f"keeps {outbox_mib(a):.0f} MiB, of {kept:.0f} before"
        )


run(test)
