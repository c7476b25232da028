"""docs/store.md: if records of conversations are lost, the office goes on "with the mail that it has". A lone member
with queued mail and an unfinished upload loses its table `records` beyond the parity.

--control: it has no upload.
"""

from rig import tus
from rig.disks import PAGE, lose_parity, root_page, zero_database
from rig.group import Group
from rig.office import digest
from rig.program import must
from rig.verdict import CONTROL, need, run


def test():
    net = Group(members=2)
    hub, field = net.offices
    net.ready()
    net.healthy(spare=0)
    must("member", "remove", "2", "--dir", hub.dir)
    del net.members[1:]
    field.stop()
    sent = {hub.insist(field, b"queued"): digest(b"queued")}
    if not CONTROL:
        need(tus.patch(hub, tus.create(hub, field, 9000), 0, bytes(5000))[0] == 204, "the upload takes nothing")
    hub.stop()
    at = root_page(hub, "records")
    lose_parity(hub)
    zero_database(hub, at, PAGE)
    if (repair := hub.cli("repair", "--lose-mail")).returncode:
        return f"`repair --lose-mail` refuses, so all mail is lost: {repair.err}"
    hub.start()
    if missing := net.deliver(field, sent):
        return f"these never arrive: {missing}"


run(test)
