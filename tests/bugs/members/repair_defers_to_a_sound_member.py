"""One bit of a ledger has flipped at one of three members. The operator runs `splitmesh repair` there while the others
are off, and starts it first. It must copy a sound database, and not serve what the repair has left.

--control: no bit flips.
"""

import time

from rig.group import Group
from rig.holdings import Holdings
from rig.replicas import flip_row
from rig.verdict import CONTROL, run


def test():
    net = Group()
    net.healthy()
    holdings, (damaged, *others) = Holdings(net, collected=9), net.members
    for member in *others, damaged:
        member.stop()
    if not CONTROL:
        flip_row(damaged, "SELECT row FROM ledgers ORDER BY number DESC LIMIT 1")
    damaged.cli("repair", show=True)
    damaged.launch()
    time.sleep(2)
    for member in others:
        member.launch()
    return holdings.lacking(45) or holdings.undelivered()


run(test)
