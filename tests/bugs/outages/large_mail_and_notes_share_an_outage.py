"""Six operators of twelve are killed while a large message is under way, so its rescue waits up to 30 s for a leaner
plan. Notes on another channel must pass it meanwhile, and urgent ones must not begin its wait again.

--control: the operators stay.
"""

import os
import time

from rig.files import has_whole
from rig.network import Network
from rig.outages import await_keyed, lose_operators, rescues
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(offices=2, relays=96)
    a, b = net.offices
    b.restart("downlink_kbit_s = 40000")
    b.greet(a)
    body = os.urandom(8_000_000)
    id = a.send(b, body, "&channel=large")
    await_keyed(a, id)
    faults = []
    if not CONTROL:
        lose_operators(net, range(6))
        until(lambda: a.state(id) != "sending", 120, "the message neither arrives nor waits")
    # On a busy machine it may have arrived, or have been rescued before all six were missed.
    if a.fate(id) == ("waiting", "queued") and not rescues(a):
        began = time.monotonic()
        for _ in range(3):
            a.await_state(a.send(b, b"a note"), "delivered")
        # A rescue that leaves soon never waited.
        if rescues(a) and time.monotonic() - began > 25:
            faults.append("notes on another channel wait as long as the large message")

    def arrives_among_urgent_notes():
        a.send(b, b"an urgent note", "&priority=urgent")
        return a.state(id) == "delivered"

    if not (within(arrives_among_urgent_notes, 150, 1) and has_whole(b, id, body)):
        faults.append(f"the large message reads {a.fate(id)}, though a safe plan exists")
    return ", and ".join(faults)


run(test)
