"""One of three members cannot store mail. `member list` says "1 more can fail". One more fails, and the office takes
no mail.

Its disk is full; with --eio, writes to its `bodies` fail. --control: its disk is sound.
"""

import json
import os
import sys
import time

from rig.disks import faulty, fill, small_disk
from rig.network import Network
from rig.program import cli, must
from rig.verdict import CONTROL, run, until


def test():
    net = Network(offices=2, members=3)
    hub, other = net.offices
    first, second, third = hub.members
    third.stop()
    data, flag = third.data, net.home / "failing"
    small_disk(third, 256)
    third.start(**faulty(data, only="data/bodies", **{"while": flag}))

    def spare():
        return json.loads(must("member", "list", "--json", "--dir", first.dir))["failures_to_spare"]

    until(lambda: spare() == 1, 30, "the group is not whole")
    if "--eio" in sys.argv:
        if not CONTROL:
            flag.touch()
    elif not CONTROL:
        fill(third, leave_mib=24)
    for _ in range(10):
        for member in (first, second, third):
            member.call("POST", f"/v1/messages?to={other.name}", os.urandom(3000))
        time.sleep(1)
    print(must("member", "list", "--dir", first.dir))
    print("doctor exits", [cli("doctor", "--dir", member.dir).returncode for member in (first, second, third)])
    if spare() == 0:
        return None
    second.kill()
    answers, end = [], time.monotonic() + 40
    while time.monotonic() < end:
        status, reply = first.call("POST", f"/v1/messages?to={other.name}", os.urandom(3000), timeout=20)
        if status == 202:
            return None
        answers.append((status, reply[:120]))
        time.sleep(1)
    print(must("member", "list", "--dir", first.dir))
    status = first.get("/v1/status")
    print("can_send:", status.get("can_send"), "doctor exits", cli("doctor", "--dir", first.dir).returncode)
    return f"failures_to_spare was 1; after one failure all {len(answers)} sends in 40 s are refused: {answers[-1]}"


run(test)
