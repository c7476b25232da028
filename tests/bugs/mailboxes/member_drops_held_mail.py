"""An office of three members fetches held mail from its mailbox, and one member stalls for 2 s (--kill: crashes, and
is started again). The senders are off. All the mail must still arrive in this shift (P97, P114, P106).

--plain does the same to a plain office, which loses nothing.
"""

import os
import signal
import sys
import time

from rig.network import stopped_network
from rig.verdict import CONTROL, run, until, within


def test():
    net = stopped_network(offices=6, members=1 if "--plain" in sys.argv else 3)
    hub, box, senders = net.members, net.offices[2], [net.offices[1], net.offices[3], net.offices[4], net.offices[5]]
    for m in hub:
        m.configure(f'mailbox = "{box}"')
        m.configure("downlink_kbit_s = 40000")  # So that fetching takes a few seconds.
    net.start()
    until(lambda: (hub[0].get("/v1/status").get("mailbox") or {"problem": 1})["problem"] is None, 30, "no mailbox")
    time.sleep(3)
    for m in hub:
        m.signal(signal.SIGTERM)
    for m in hub:
        m.stop()
    sent = [(s, s.send(hub[0], os.urandom(50_000))) for _ in range(100) for s in senders]
    for s in senders:
        until(lambda: len(s.get("/v1/messages?state=held").get("messages", [])) == 100, 60, "not held", 0.3)
    for s in senders:
        s.stop()
    for m in hub:
        m.launch()
    got, last = set(), [0, time.monotonic()]

    def read():
        for m in hub:
            got.update(e["id"] for e in m.inbox())
        if len(got) != last[0]:
            last[:] = len(got), time.monotonic()
        return len(got)

    until(lambda: read() > 10, 60, "fetching did not begin", 0.02)
    for m in [] if CONTROL else hub:
        if "--kill" in sys.argv:
            m.kill()
            m.launch()
        else:
            m.signal(signal.SIGSTOP)
            time.sleep(2)
            m.signal(signal.SIGCONT)
        until(lambda: all(x.serves() for x in hub), 30, "the members do not all serve")
        time.sleep(1.5)
    within(lambda: read() == len(sent) or time.monotonic() - last[1] > 30, 150, 0.3)
    missing = [(s, id) for s, id in sent if id not in got]
    print(
        len(got),
        "of",
        len(sent),
        "arrived. The mailbox now holds",
        box.get("/v1/status")["store"]["outbox_bytes"],
        "bytes.",
    )
    if missing:
        for m in hub:
            m.stop()
        s, id = missing[-1]
        s.start()
        print("Its sender, in its next shift, says", id, "is", s.state(id))
        return (
            f"{len(missing)} of {len(sent)} held messages never arrived in the recipient's shift, and the mailbox "
            "has erased them"
        )


run(test)
