"""A plain sender queues 8 MiB messages until 507, just after its recipient (who has a mailbox) has gone off. The first
is keyed for the direct route, since the recipient was heard lately. That key then takes the room that the parcel needs,
so nothing ever reaches the empty mailbox, though over 32 MiB are free (P114, P126; the fix of mailboxes 1).

--control: the sender is restarted after the recipient has gone, so that it keys nothing for the direct route.
"""

import os
import signal

from rig.disks import fill, free_mib, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, say, until, within


def test():
    net = Network(offices=3, relays=48)
    a, b, box = net.offices
    b.restart(f'mailbox = "{box}"')
    own_disk(a, 190)
    b.greet(a)
    b.stop()
    if CONTROL:
        a.restart()
        a.ready()
    net.signal_relays(signal.SIGSTOP)  # The link is down while staff write.
    until(lambda: not a.can_send(), 90, "the sender did not notice")
    ids = list(filter(None, (a.try_send(b, os.urandom(8 * MIB)) for _ in range(5))))
    fill(a, 68)  # Not even the room that was set aside for keys is left.
    net.signal_relays(signal.SIGCONT)
    say(len(ids), "accepted; free MiB", free_mib(a))
    got = []
    for _shift in range(2):
        within(lambda: all(a.state(it) in ("held", "collected") for it in ids), 30, 1)
        fates, free = a.fates(ids), free_mib(a)
        say(fates, "free MiB", free)
        a.stop()
        b.start()
        got += b.take(len(ids) - len(got), 12)
        if len(got) == len(ids):
            return None
        b.stop()
        a.start()
    return f"{len(got)} of {len(ids)} arrived in two shifts each, with {free} MiB free and an empty mailbox: {fates}"


run(test)
