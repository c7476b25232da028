"""docs/api.md: "Revoking a token ends its requests and leases at once". A restore voids those that may be revoked.

A token is revoked while member 1 is off. The two others are lost with their disks, and are made again as
docs/members.md says. --control: it is revoked before 1 goes off.
"""

from rig.group import Group
from rig.program import must
from rig.verdict import CONTROL, run, until


def test():
    net = Group()
    net.healthy()
    net.ready()
    (survivor, *lost), other = net.members, net.offices[1]
    thief = survivor.scoped("laptop", "--can", "read")
    if CONTROL:
        must("token", "revoke", "--dir", survivor.dir, "laptop")
    survivor.stop()
    if not CONTROL:
        lost[0].insist(other, b"it serves")
        must("token", "revoke", "--dir", lost[0].dir, "laptop")
    for member in lost:
        member.kill()
    survivor.launch()
    for number in 2, 3:
        until(lambda: sum(bool(row["phase"]) for row in net.listing()["members"]) == number - 1, 60, "no answer")
        new = survivor.at(net.home / f"new-{number}", f"127.0.0.1:{next(net.ports)}")
        must("member", "replace", number, "--dir", survivor.dir, "--out", new.dir, "--api", new.address, "--lose-mail")
        new.launch()
        net.members[number - 1] = new
    net.healthy()
    id = other.insist(survivor, b"sent after the revocation")
    until(lambda: survivor.call("GET", f"/v1/inbox/{id}")[0] == 200, 90, "no mail arrives")
    status, body = until(lambda: (it := thief.call("GET", f"/v1/inbox/{id}"))[0] in (200, 401) and it, 60, "no answer")
    if status == 200:
        return f"the revoked token reads {body}"


run(test)
