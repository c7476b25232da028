"""Dates go by network time, and all nodes of a network from `up` share one right clock. An office hears the time first
while it is busy linking, and so reads it early. Later answers must put that right.

Each office is sent a note. Its `received_at` must not be before the request that sent it.
"""

import time

from rig.network import Network
from rig.times import seconds_of
from rig.verdict import run, until


def test():
    net = Network(offices=6)
    net.ready()
    # Each link has then carried pings of an office at rest.
    time.sleep(20)
    early = []
    for sender, recipient in zip(net.offices, net.offices[1:] + net.offices[:1], strict=True):
        asked = time.time()
        sender.send(recipient, b"a note")
        (entry,) = until(recipient.inbox, 60, "a note does not arrive")
        early.append(round((asked - seconds_of(entry["received_at"])) * 1000))
    print(early)
    if max(early) > 10:
        return f"`received_at` is before the send, by these milliseconds: {early}"


run(test)
