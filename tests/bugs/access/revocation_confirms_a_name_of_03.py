"""A file of `revocations` is named by a hash of its token's name and random id. A token of 0.3 has no id, and still
nobody who has the folder and no key may test a guess at its name. So two offices' files must differ. Each must also
keep its token out of an older `data`.

--control: the tokens are of 0.7.
"""

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.program import must, release
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48, program=(old := release("0.7" if CONTROL else "0.3")))
    for office in net.offices:
        office.scoped("amina-okafor", "--can", "read", program=old)
    net.down()
    hub = net.offices[0]
    need("amina-okafor" in must("token", "list", "--dir", hub.dir), "the token was not taken in")
    earlier = snapshot(hub)
    for office in net.offices:
        must("token", "revoke", "--dir", office.dir, "amina-okafor")
    first, second = ({it.name for it in office.dir.glob("revocations/[0-9a-f]*")} for office in net.offices)
    need(first and second, "no revocation is noted")
    if first & second:
        return "a file's name confirms a guess at a revoked token's"
    roll_back(hub, earlier)
    if "amina-okafor" in must("token", "list", "--dir", hub.dir):
        return "an older `data` has the revoked token"


run(test)
