"""An office of three members fetches held mail, and a sender's conversation moves to another member while the mailbox's
stays. The log then drops that sender's `Deliver`, but applies the `TakeParcel` behind it, so the mailbox erases mail
that was never stored, and the rest of that channel is refused (P114, P97, P112). The senders are off.

default: members are restarted one at a time with SIGTERM, as for an upgrade.
--start: no restart at all: the office is just switched on, and its members become ready one after another.
--control: the members have all settled before the mailbox comes on, and none is restarted.
"""

import os
import signal
import sys
import time

from rig.disks import faulty
from rig.network import stopped_network
from rig.verdict import CONTROL, need, run, say, until, within

START, EACH = "--start" in sys.argv, 3000
SYNC_MS = int(next((it[10:] for it in sys.argv if it.startswith("--sync-ms=")), 20))  # The rig's disks take none.


def test():
    net = stopped_network(offices=6, members=3)
    hub, box, senders = net.members, net.offices[3], [net.offices[2], net.offices[5]]
    for m in hub:
        m.configure(f'mailbox = "{box}"', "downlink_kbit_s = 100000")
        m.env |= faulty(m.dir, slow_ms=SYNC_MS)
    net.start()
    time.sleep(3)
    for m in hub:
        m.signal(signal.SIGTERM)
    for m in hub:
        m.stop()
    sent = {id: s for s in senders for id in s.batch(hub[0], [({}, os.urandom(4000)) for _ in range(EACH)])}
    for s in senders:
        until(lambda: len(s.get("/v1/messages?state=held").get("messages", [])) == EACH, 90, "not held", 0.5)
    for s in senders:
        s.stop()
    if not START or CONTROL:
        box.stop()
    for m in hub:
        m.launch()
    if not START or CONTROL:
        for m in hub:
            m.ready()
        time.sleep(3)
        box.start()

    def count():
        return max(m.get("/v1/status").get("store", {}).get("inbox_messages", 0) for m in hub)

    until(count, 60, "fetching did not begin")
    for m in [] if CONTROL or START else hub * 4:
        if count() == len(sent):
            break
        say("restarting", m.dir.name, "at", count())
        m.restart()
        m.ready()
        time.sleep(0.5)
    last = [0, time.monotonic()]

    def is_over():
        if (now := count()) != last[0]:
            last[:] = now, time.monotonic()
        return now == len(sent) or time.monotonic() - last[1] > 30

    within(is_over, 200, 0.5)
    got = {it["id"] for it in hub[0].inbox()}
    if missing := [id for id in sent if id not in got]:
        left = box.get("/v1/status")["store"]["outbox_bytes"]
        by_sender = {s.name: n for s in senders if (n := sum(sent[id] is s for id in missing))}
        need(left < 4000 * len(missing), f"the mailbox still has them: {left} bytes, {by_sender}")
        return f"{len(missing)} of {len(sent)} held messages never arrived {by_sender}, and the mailbox has erased them"


run(test)
