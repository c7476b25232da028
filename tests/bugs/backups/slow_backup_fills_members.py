"""A member's backup is read slowly, while the mail that it contains is collected and much more passes. The later mail's
space must be reused, and the backup must still come whole.
"""

import http.client
import os
import time

from rig.group import Group
from rig.verdict import need, run

SIZE, LEAST_ROUNDS, MOST_ROUNDS = 1 << 20, 30, 100


def test():
    net = Group()
    first, recipient = net.members[0], net.offices[1]
    recipient.stop()
    for _ in range(20):
        first.insist(recipient, os.urandom(2 * SIZE))
    connection = http.client.HTTPConnection(first.address, timeout=120)
    connection.request("GET", "/v1/backup", headers={"Authorization": f"Bearer {first.token}"})
    backup = connection.getresponse()
    need(backup.status == 200 and backup.read(SIZE), "the backup did not begin")
    recipient.start()

    def take_one():
        backup.read(SIZE // 4)
        need(recipient.take(1, 120), "mail does not move")

    def on_disk():
        return sum((member.dir / "data/bodies").stat().st_size for member in net.members)

    while first.get("/v1/messages?order=newest&limit=1")["messages"][0]["state"] != "collected":
        backup.read(SIZE // 64)
        recipient.drain()
        time.sleep(0.2)
    before = on_disk()
    for passed in range(1, MOST_ROUNDS):
        first.insist(recipient, os.urandom(SIZE))
        take_one()
        # Two members hold each message, so without reuse it takes over twice its size.
        if passed >= LEAST_ROUNDS and on_disk() - before < 2 * passed * SIZE:
            break
        time.sleep(0.2)
    else:
        return f"{MOST_ROUNDS} MiB of collected mail hold {(on_disk() - before) >> 20} MiB of the members' disks"
    try:
        need(len(backup.read()) > SIZE, "the backup had ended")
    except http.client.IncompleteRead:
        return "the backup lost what it named"


run(test)
