"""Three offices send an office of three members all that they can, and nobody reads. One member is killed and started
meanwhile. Every message must then be read once, whole and in its sender's order.

--control: no member is killed.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig.group import Group
from rig.verdict import CONTROL, need, run, say, until

BATCHES, NOTES = 12, 500


def test():
    net = Group(offices=4)
    hub, *senders = net.offices
    net.healthy()

    def flood(sender):
        bodies = [[os.urandom(4096) for _ in range(NOTES)] for _ in range(BATCHES)]
        return [
            sent for batch in bodies for sent in zip(sender.batch(hub, [({}, it) for it in batch]), batch, strict=True)
        ]

    with ThreadPoolExecutor() as pool:
        floods = pool.map(flood, senders)
        until(lambda: hub.inbox("?limit=1"), 60, "nothing arrives")
        if not CONTROL:
            net.members[2].kill()
            time.sleep(2)
            net.members[2].launch()
        sent = list(floods)
    for sender, mail in zip(senders, sent, strict=True):
        until(lambda: sender.state(mail[-1][0]) == "delivered", 300, "the mail is not delivered", 0.5)
    net.healthy()
    read = []
    while more := hub.read_as_documented():
        read += more
    say(len(read), "of", sum(map(len, sent)), "were read")
    need(read, "the inbox cannot be read")
    for mail in sent:
        ids = {id for id, _ in mail}
        if [it for it in read if it[0] in ids] != mail:
            return (
                f"of one sender's {len(mail)} delivered messages, some are missing, repeated, altered or out of order"
            )


run(test)
