"""docs/store.md, Repair: "Pages that are too many to mend cost their own rows".

A plain office has 100 queued notes. Three pages go bad that share a stripe of the parity, so that it cannot mend them.
One is a page of `sent`, of which 1 KiB is zeroed, and two are of indexes. After `repair --lose-mail` the office must
serve, and the notes on other pages must arrive.

--control: each of those pages has one flipped bit.
"""

import struct

from rig.disks import PAGE, database_alone, flip, root_page, zero_database
from rig.group import Group
from rig.office import digest
from rig.replicas import one_line
from rig.verdict import CONTROL, need, run, say, within


def pages_of_one_stripe(office):
    """A leaf of `sent`, and the first pages of two indexes."""
    at = root_page(office, "sent")
    root = (office.data / "store.db").read_bytes()[at : at + PAGE]
    need(root[0] == 5, "`sent` has one page")
    cells = struct.unpack_from(f">{int.from_bytes(root[3:5], 'big')}H", root, 12)
    with database_alone(office.data / "store.db") as db:
        indexes = [page for (page,) in db.execute("SELECT rootpage FROM sqlite_master WHERE type = 'index'")]
    for leaf in (int.from_bytes(root[cell : cell + 4], "big") for cell in cells):
        if len(others := [page for page in indexes if page % 4 == leaf % 4 and page != 5]) >= 2:
            return [leaf, *others[:2]]
    return need(False, "no such pages")


def test():
    net = Group(members=1)
    hub, field = net.offices
    net.ready()
    field.stop()
    sent = {hub.insist(field, body): digest(body) for body in (b"note %d" % number for number in range(100))}
    hub.stop()
    leaf, *others = pages_of_one_stripe(hub)
    for page in [leaf] * CONTROL + others:
        flip(hub, page * PAGE - 1024, "store.db")
    if not CONTROL:
        zero_database(hub, leaf * PAGE - 1536, 1024)
    done = hub.cli("repair", "--lose-mail")
    say("repair exits", done.returncode, one_line(done.out + done.err))
    hub.launch()
    if not (within(lambda: hub.serves() or hub.is_dead(), 30) and hub.serves()):
        return f"all 100 notes are lost: `repair --lose-mail` exits {done.returncode}, with {done.err[-130:]}"
    missing = net.deliver(field, sent, 30)
    say("these never arrive:", missing)
    if sum(missing.values()) > 50:
        return f"these never arrive: {missing}"


run(test)
