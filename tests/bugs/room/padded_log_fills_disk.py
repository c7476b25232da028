"""Three members have queued mail until sends get 507. One member is then down, and a client keeps retrying its send.
The log that is kept for the absent member must not take the rest of the disk (P198).

--control: no member is down. --large: disks of 512 MiB, with the largest reserve.
"""

import json
import os
import sys
import time

from rig.disks import fill, free_mib, small_disk
from rig.group import Group
from rig.office import MIB
from rig.verdict import CONTROL, run, say, until, within

SIZE, RESERVE = (512, 64) if "--large" in sys.argv else (160, 20)


def test():
    net = Group()
    (a, b, c), other = net.members, net.offices[1]
    net.ready()
    other.stop()
    for m in net.members:
        m.stop()
        small_disk(m, SIZE)
        fill(m, RESERVE + 12)
    for m in net.members:
        m.launch()
    until(lambda: all(m.serves() for m in net.members), 60, "the members do not serve")
    ids = []
    while True:
        status, answer = a.call("POST", "/v1/messages?to=office-2", os.urandom(MIB), Idempotency_Key=f"k{len(ids)}")
        if status == 507:
            break
        if status == 202:
            ids.append(json.loads(answer)["id"])
    say(len(ids), "accepted; free MiB", [free_mib(m) for m in net.members])
    if not CONTROL:
        c.kill()
    body, tries, statuses = os.urandom(MIB // 16), 0, {}
    end = time.monotonic() + 400
    while tries < RESERVE * 300 and time.monotonic() < end:
        tries += 1
        status, answer = a.call("POST", "/v1/messages?to=office-2", body, Idempotency_Key=f"r{len(ids)}", timeout=10)
        statuses[status] = statuses.get(status, 0) + 1
        if status == 202:
            ids.append(json.loads(answer)["id"])
        if status in (0, 503) and min(free_mib(a), free_mib(b)) == 0:
            break
    say(tries, statuses, "free", [free_mib(m) for m in net.members])
    served = [m.serves() for m in (a, b)]
    if not CONTROL:
        c.launch()
    other.launch()
    got = set()
    if not within(lambda: got.update(other.drain()) or got >= set(ids), 60, 0.5):
        return f"the log filled the disks, and {len(got)} of {len(ids)} arrived with all members back"
    if not all(served):
        return "the office stopped until the member was back"


run(test)
