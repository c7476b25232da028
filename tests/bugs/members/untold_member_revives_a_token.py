"""docs/members.md: `--lose-mail` suspends every scoped token.

Of five members, 1 and 2 are off while a token is revoked. The three others are lost, and are made again from the folder
of 1. Member 2 must not take the token even for a moment. Once it is resumed, it must outlast a restart of all.
"""

from rig.group import Group
from rig.program import must
from rig.verdict import run, until


def test():
    net = Group(5)
    net.healthy()
    net.ready()
    (first, second, *lost), other = net.members, net.offices[1]
    thief = first.scoped("laptop", "--can", "read")
    for member in first, second:
        member.stop()
    lost[0].insist(other, b"it serves")
    must("token", "revoke", "--dir", lost[0].dir, "laptop")
    for member in lost:
        member.kill()
    for member in first, second:
        member.launch()
    until(lambda: sum(bool(row["phase"]) for row in net.listing()["members"]) == 2, 60, "no answer")
    for number in 3, 4, 5:
        new = first.at(net.home / f"new-{number}", f"127.0.0.1:{next(net.ports)}")
        must("member", "replace", number, "--dir", first.dir, "--out", new.dir, "--api", new.address, "--lose-mail")
        net.members[number - 1] = new
    for member in net.members[2:]:
        member.launch()

    def answer():
        return (status := second.call("GET", "/v1/inbox", token=thief.token)[0]) in (200, 401) and status

    if until(answer, 90, "no answer", 0) == 200:
        return "the revoked token is accepted"
    net.healthy(spare=0)
    net.ready()
    must("token", "resume", "--dir", second.dir, "laptop")
    for member in net.members:
        member.kill()
    net.start()
    if (status := until(answer, 90, "no answer")) != 200:
        return f"after a restart, the token that was resumed gets {status}"


run(test)
