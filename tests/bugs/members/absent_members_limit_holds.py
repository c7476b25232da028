"""docs/members.md: "The smallest outbox limits hold for all".

One of three members has a smaller outbox, and is off. Another restarts, and must still refuse what does not fit that.

--control: nobody restarts.
"""

import os

from rig.network import stopped_network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until


def test():
    net = stopped_network(offices=2, members=3)
    away, (strict, restarted, _) = net.offices[1], net.members
    strict.configure("outbox_mb = 4")
    net.start()
    away.stop()

    def answer(member):
        def ask():
            status, _ = member.call("POST", f"/v1/messages?to={away}", os.urandom(6 * MIB))
            return status in (202, 507) and status

        return until(ask, 60, "a member does not serve")

    need([answer(member) for member in net.members] == [507] * 3, "the limit does not hold at all")
    strict.stop()
    if not CONTROL:
        restarted.restart()
    if answer(restarted) == 202:
        return "a member that has restarted accepts what the other refuses"


run(test)
