"""docs/store.md: "Rebuilding needs as much free disk as `store.db` takes", and a lone member that has lost records goes
on as a plain office "with the mail that it has". It has 120 MiB of queued mail, and 100 MiB of its disk are free.

--control: 200 MiB are free.
"""

import os

from rig.disks import PAGE, fill, lose_parity, root_page, small_disk, zero_database
from rig.group import Group
from rig.office import MIB
from rig.program import must
from rig.verdict import CONTROL, need, run, until


def test():
    net = Group(members=2)
    hub, field = net.offices
    net.ready()
    net.healthy(spare=0)
    must("member", "remove", "2", "--dir", hub.dir)
    field.stop()
    sent = [hub.insist(field, os.urandom(4 * MIB)) for _ in range(30)]
    hub.stop()
    small_disk(hub, 400)
    fill(hub, 200 if CONTROL else 100)
    at = root_page(hub, "records")
    lose_parity(hub)
    zero_database(hub, at, PAGE)
    need(hub.cli("repair", "--lose-mail", show=True).returncode == 0, "the repair fails")
    hub.launch()
    until(lambda: hub.is_dead() or hub.serves(), 60, "it neither serves nor exits")
    if hub.is_dead():
        return f"after a repair that exits 0, the office does not start: {hub.last_words()}"
    need(all(map(hub.message, sent)), "mail is missing")


run(test)
