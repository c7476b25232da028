"""docs/api.md: `collected` means that the recipient's program took it. After lost records, `repair` gives up no mail,
and says only that collected mail "may come again, as `redelivered`".

Trigger: the second of three messages is collected while its sender is off. The table `records` is then lost beyond
the parity, and repaired. The sender must not hear that this message was lost. --control: no page is lost.
"""

from rig.disks import PAGE, lose_parity, root_page, zero_database
from rig.network import Network
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(2, 48)
    a, b = net.offices
    a.greet(b)
    _, second, third = (b.send(a, b"note %d" % number) for number in range(3))
    b.await_state(third, "delivered")
    b.stop()
    need(a.collect(second) == 204, "it is not collected")
    a.stop()
    if not CONTROL:
        at = root_page(a, "records")
        lose_parity(a)
        zero_database(a, at, PAGE)
    need(a.cli("repair", "--lose-mail", show=True).returncode == 0, "the repair failed")
    net.start()
    within(lambda: b.fate(second) != ("delivered", None), 30)
    if (fate := b.fate(second))[1] == "lost_by_recipient":
        return f"a message that was collected reads {fate}"


run(test)
