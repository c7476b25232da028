"""An office that has shrunk to one member is killed, and one sector of its log in `data/group` cannot be read. Its
database has all that it accepted, so it must start, and that mail must arrive. --control: every sector can be read.
"""

from rig.group import Group
from rig.keeping import starts, unreadable_sector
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
    sent = {hub.insist(field, body): digest(body) for body in (b"note %d" % n for n in range(30))}
    hub.kill()
    if not CONTROL:
        hub.env = unreadable_sector(hub, max(hub.data.glob("group/*.log")), 4096)
    if not starts(hub):
        return f"it does not start: {hub.last_words()}"
    if missing := net.deliver(field, sent):
        return f"these never arrive: {missing}"


run(test)
