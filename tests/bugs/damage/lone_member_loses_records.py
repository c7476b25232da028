"""An office that has shrunk to one member loses its table `records` beyond the parity. Its queued mail is sound, so
that must arrive after `repair --lose-mail`. --control: no page is lost.
"""

from rig.disks import PAGE, lose_parity, root_page, zero_database
from rig.group import Group
from rig.office import digest
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Group(members=2)
    hub, field = net.offices
    net.ready()
    net.healthy(spare=0)
    must("member", "remove", "2", "--dir", hub.dir)
    del net.members[1:]
    field.stop()
    sent = {hub.insist(field, b"queued"): digest(b"queued")}
    hub.stop()
    if not CONTROL:
        at = root_page(hub, "records")
        lose_parity(hub)
        zero_database(hub, at, PAGE)
    if (repair := hub.cli("repair", "--lose-mail")).returncode:
        return f"all mail is lost with one page: {repair.err}"
    hub.start()
    if missing := net.deliver(field, sent):
        return f"these never arrive: {missing}"


run(test)
