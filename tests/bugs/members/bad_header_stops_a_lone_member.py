"""An office that has shrunk to one member is killed, and one bit flips in the header of its log in `data/group`. Its
database has all that it accepted, so it must start, and that mail must arrive. --control: no bit flips.
"""

from rig.disks import flip
from rig.group import Group
from rig.keeping import starts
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
        flip(hub, 20, max(hub.data.glob("group/*.log")))
    if not starts(hub):
        return f"it does not start: {hub.last_words()}"
    sent[hub.insist(field, b"after")] = digest(b"after")
    if missing := net.deliver(field, sent):
        return f"these never arrive: {missing}"


run(test)
