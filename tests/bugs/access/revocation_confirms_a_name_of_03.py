# Expected to fail: confirms a guess
"""A file of `revocations` is named by a hash of its token's name and random id. A token of 0.3 has no id, so whoever
has the folder and no key can test a guess at its name. Two offices show that: their files then have the same name.

--control: the tokens are of 0.7.
"""

from rig.network import Network
from rig.program import must, release
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48, program=(old := release("0.7" if CONTROL else "0.3")))
    for office in net.offices:
        office.scoped("amina-okafor", "--can", "read", program=old)
    net.down()
    for office in net.offices:
        must("token", "revoke", "--dir", office.dir, "amina-okafor")
    first, second = ({it.name for it in office.dir.glob("revocations/[0-9a-f]*")} for office in net.offices)
    need(first and second, "no revocation is noted")
    if first & second:
        return "a file's name confirms a guess at a revoked token's"


run(test)
