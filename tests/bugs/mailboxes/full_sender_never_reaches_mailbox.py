"""A sender queues mail until it gets 507 `disk_full`. None of it then ever goes to the recipient's (empty) mailbox."""

import json
import os
import signal

from rig.disks import fill, free_mib, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network()
    a, b, m = net.offices
    a.ready()
    b.ready()
    m.ready()
    b.restart(f'mailbox = "{m.name}"')
    b.greet(a)
    b.stop()
    own_disk(a, 200 if CONTROL else 120)
    net.signal_relays(signal.SIGSTOP)  # The office's link is down while staff write.
    ids, status = [], 202
    while status == 202 and len(ids) < (16 if CONTROL else 100):
        status, reply = a.call("POST", f"/v1/messages?to={b.name}", os.urandom(MIB))
        ids += [json.loads(reply)["id"]] if status == 202 else []
    if not CONTROL:
        fill(a, 64)  # Not even the room that was set aside for keys is left.
    net.signal_relays(signal.SIGCONT)
    print(len(ids), "accepted; last answer", status, "; free MiB", free_mib(a))
    need(ids and (CONTROL or status == 507), "the disk did not fill")

    def states():
        return a.fates(ids)

    got = []
    for shift in range(2):
        until(lambda: a.metric("safe_plan"), 60, "the sender has no links")
        within(lambda: all(state not in ("waiting", "sending") for state, _ in states()), 25, 0.5)
        print("sender's shift", shift, dict(states()), "; free MiB", free_mib(a))
        last = dict(states())
        a.stop()
        b.start()
        got += b.take(len(ids) - len(got), 12)
        print("recipient's shift", shift, "has", len(got))
        if len(got) == len(ids):
            return None
        b.stop()
        a.start()
    return (
        f"{len(got)} of {len(ids)} arrived after two shifts each, with over 32 MiB free and an empty mailbox; the "
        f"sender says {last}"
    )


run(test)
