"""docs/api.md: an office that may have lost a revocation suspends its scoped tokens.

A token is revoked while member 1 is off. The two others lose their disks, and are set up again from the files that
were saved of them. No member may ever take the token. --control: it is revoked before 1 goes off.
"""

import shutil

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
    for member in lost:
        member.lose_memory()
        shutil.rmtree(member.data)
        shutil.rmtree(member.dir / "revocations")
    for member in net.members:
        member.launch()

    def answers():
        return {member.call("GET", "/v1/inbox", token=thief.token)[0] for member in net.members}

    if 200 in until(lambda: (200 in (it := answers()) or it == {401}) and it, 90, "no answer", 0):
        net.ready()
        return f"the revoked token is accepted, and once the relays have answered it gets {answers()}"


run(test)
