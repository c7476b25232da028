"""One of three members has a smaller outbox in its settings. All must answer a send alike.

--control: all have it.
"""

import os

from rig.network import stopped_network
from rig.office import MIB
from rig.verdict import CONTROL, run, until


def test():
    net = stopped_network(offices=2, members=3)
    hub, away = net.offices
    for member in net.members if CONTROL else net.members[:1]:
        member.configure("outbox_mb = 4")
    net.start()
    away.stop()

    def answer(member):
        status, _ = member.call("POST", f"/v1/messages?to={away}", os.urandom(6 * MIB))
        return status in (202, 507) and status

    answers = [until(lambda: answer(member), 60, "a member does not serve") for member in net.members]
    if len(set(answers)) > 1:
        return f"one send gets {answers} at the three members"


run(test)
