"""Held mail is cancelled while an office of three members is off. Their conversations move as they start, one after
another, and none of the cancelled mail may arrive (P120).

--control: the members have settled before the mailbox comes on.
"""

import signal
import time

from rig.disks import faulty
from rig.network import stopped_network
from rig.verdict import CONTROL, need, run, until


def test():
    net = stopped_network(offices=6, members=3)
    hub, box, senders = net.members, net.offices[3], [net.offices[n] for n in (1, 2, 4, 5)]
    for member in hub:
        member.configure(f'mailbox = "{box}"')
        member.env |= faulty(member.dir, slow_ms=20)
    net.start()
    time.sleep(3)
    for member in hub:
        member.signal(signal.SIGTERM)
    for member in hub:
        member.stop()
    sent = [(it, it.batch(hub[0], [({}, b"note %d" % n) for n in range(61)])) for it in senders]
    for sender, ids in sent:
        sender.await_state(ids[-1], "held")
        for id in ids[1::2]:
            need(sender.json("DELETE", f"/v1/messages/{id}")["state"] == "overdue", "a cancel did not give `overdue`")
    time.sleep(10)
    for sender in senders:
        sender.stop()
    if CONTROL:
        box.stop()
    for member in hub:
        member.launch()
    if CONTROL:
        for member in hub:
            member.ready()
        box.start()

    def inbox():
        return {it["id"] for it in hub[0].inbox("?limit=1000")}

    until(lambda: {ids[-1] for _, ids in sent} <= inbox(), 120, "the last messages did not arrive")
    if came := inbox() & {id for _, ids in sent for id in ids[1::2]}:
        return f"{len(came)} of 120 held messages that were cancelled before their recipient came on were delivered"


run(test)
