"""Uncollected mail lies in one channel too many, so the sender forgets one. The recipient then loses its disk.

--control: it lies in the most channels.
"""

from rig.network import Network
from rig.strain import MOST_CHANNELS, fill_channels
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    ids = fill_channels(a, b)
    until(lambda: a.fates(ids) == {("delivered", None): len(ids)}, 90, "the notes did not arrive")
    if not CONTROL and (id := a.try_send(b, b"x", "&channel=one-more")):
        a.await_state(id, "delivered")
        ids.append(id)
    b.wipe()
    until(lambda: len(b.inbox()) >= MOST_CHANNELS, 90, "the spares were not sent again")

    def unreported():
        return [id for id in set(ids) - {it["id"] for it in b.inbox()} if a.fate(id)[1] != "lost_by_recipient"]

    if not within(lambda: not unreported(), 15, 0.5):
        return f"{len(unreported())} of {len(ids)} are gone, and no message reads `lost_by_recipient`"


run(test)
