"""docs/store.md: "A member copies another's database rather than lose a row", and "Three members go on without losing
anything". docs/members.md: if a member's "database is damaged", the office "Goes on", and it "copies the database
afresh".

Three members have five notes for an office that has just gone off. The member that carries that conversation is
restarted, and one bit of its `store.db` has flipped: in the number of a row of the catalog. All notes must arrive.

--sector: in place of that, the sector is zeroed in which the rows of a page of `ledgers` begin.
--repair: one bit within a ledger has flipped, and the operator runs `splitmesh repair`, with no `--lose-mail`.
--control: nothing is damaged.
"""

import struct
import sys
import time

from rig.disks import flip, root_page, zero_database
from rig.group import Group
from rig.holdings import split_for_a_paused_office
from rig.office import digest
from rig.replicas import flip_row, owner_of
from rig.verdict import CONTROL, need, run, say, until, within
from rig.zones import await_spread


def cells(member, table):
    """Where each row of that table's one page begins in the file."""
    at = root_page(member, table)
    page = (member.data / "store.db").read_bytes()[at : at + 4096]
    need(page[0] == 13, f"`{table}` has more than one page")
    return [at + cell for cell in struct.unpack_from(f">{int.from_bytes(page[3:5], 'big')}H", page, 8)]


def damage(member):
    if "--repair" in sys.argv:
        flip_row(member, "SELECT row FROM ledgers ORDER BY number DESC LIMIT 1")
        member.cli("repair", show=True)
    elif "--sector" in sys.argv:
        zero_database(member, min(cells(member, "ledgers")) // 512 * 512, 512)
    else:
        # A row begins with its length, in one or two bytes, and its number, in nine.
        flip(member, cells(member, "copies")[-1] + 5, "store.db")


def test():
    net = Group(members=3)
    hub, field = net.offices
    net.healthy()
    await_spread(net)
    field.greet(hub)
    sent = {id: digest(body) for id, body in split_for_a_paused_office(hub, field, is_earlier_release=False).items()}
    field.kill()
    owner = until(lambda: owner_of(net, field), 60, "the conversations are not spread")
    owner.stop()
    if not CONTROL:
        damage(owner)
    snapshots = owner.said("taking a snapshot")
    owner.start()
    within(lambda: owner_of(net, field) is owner, 20)
    time.sleep(2)
    say("it has copied the database afresh:", owner.said("taking a snapshot") > snapshots)
    say("doctor exits", owner.cli("doctor").returncode, "and", net.listing()["failures_to_spare"], "can fail")
    if missing := net.deliver(field, sent, 40):
        return f"with two members unharmed, of five accepted notes these never arrive: {missing}"


run(test)
