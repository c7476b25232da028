"""Four operators of twelve are killed while an office of three members sends. The member that begins the rescue is
killed too, so another must finish it from the key and ledger in the log.

--control: the operators stay.
"""

import os

from rig.files import has_whole
from rig.network import Network
from rig.office import MIB
from rig.outages import await_keyed, lose_operators, rescues
from rig.verdict import CONTROL, run, within


def test():
    net = Network(offices=2, relays=96, members=3)
    hub, camp = net.offices
    camp.restart("downlink_kbit_s = 8000")
    net.ready()
    body = os.urandom(4 * MIB)
    id = hub.insist(camp, body)
    await_keyed(hub, id)
    if not CONTROL:
        lose_operators(net, range(4))
        rescuers = within(lambda: rescues(hub) and [it for it in net.members if it.metric("rescues_total")], 60)
        if not rescuers:
            return f"nothing is rescued, and the message reads {hub.fate(id)}"
        rescuers[0].kill()
        hub = next(member for member in net.members if not member.is_dead())
    if not (within(lambda: hub.state(id) == "delivered", 110) and has_whole(camp, id, body)):
        return f"the message reads {hub.fate(id)}, though a safe plan exists"


run(test)
