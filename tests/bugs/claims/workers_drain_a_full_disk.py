"""Another program takes the last byte of an office's disk. A claim is a write, and workers must still be able to claim
and collect the mail of many channels, which is what makes room.

--control: the disk has room.
"""

import json
import os

from rig.disks import fill, own_disk
from rig.network import Network
from rig.verdict import CONTROL, run, until, within

SENDERS, CHANNELS = 8, 100


def test():
    net = Network(offices=SENDERS + 1)
    b, *senders = net.offices
    own_disk(b, 400)
    sent = {id for a in senders for id in a.batch(b, [({"Channel": f"c{n}"}, b"job") for n in range(CHANNELS)])}
    until(lambda: len(b.inbox("?limit=10000")) == len(sent), 120, "the mail did not arrive")
    if not CONTROL:
        fill(b, 0)
    got, refusals = set(), set()

    def work():
        status, answer = b.call("POST", "/v1/inbox/claim?limit=10000", Idempotency_Key=os.urandom(8).hex())
        if status != 200:
            return refusals.add(answer)
        ids = [entry["id"] for entry in json.loads(answer)["messages"]]
        if ids and within(lambda: b.collect(*ids) == 204, 10):
            got.update(ids)
        return got == sent

    if not within(work, 30):
        return f"workers took {len(got)} of {len(sent)} messages: {refusals}"


run(test)
