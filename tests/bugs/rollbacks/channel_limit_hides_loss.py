"""Uncollected mail lies in 101 channels, so the sender forgets one. The recipient then loses its disk.

--control: it lies in 100 channels.
"""

import os

from rig.network import Network
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    ids = []
    for number in range(100 if CONTROL else 101):
        if id := a.try_send(b, os.urandom(100), f"&channel=c{number}"):
            a.await_state(id, "delivered")
            ids.append(id)
    need(len(ids) >= 100, "too little was accepted")
    b.wipe()
    until(lambda: len(b.inbox()) >= 100, 90, "the spares were not sent again")

    def unreported():
        return [id for id in set(ids) - {it["id"] for it in b.inbox()} if a.fate(id)[1] != "lost_by_recipient"]

    if not within(lambda: not unreported(), 15, 0.5):
        return f"{len(unreported())} of {len(ids)} are gone, and no message reads `lost_by_recipient`"


run(test)
