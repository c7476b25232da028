"""Members are making a lost disk's copies again. One message is accepted, and all are then paused for 15 s, as when
their host is. The step that spans the pause must not earn a rest of nine times that (P108).

--control: no message is accepted, so they do not rest.
"""

import os
import signal
import time

from rig.disks import faulty, fill, small_disk
from rig.group import Group
from rig.office import MIB
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net = Group()
    (first, second, third), away = net.members, net.offices[1]
    net.ready()

    def receive(count, size):
        for id in [away.insist(first, os.urandom(size)) for _ in range(count)]:
            away.await_state(id, "delivered")

    # So that the first alone has what the third loses: the second is away, and then too full for third copies.
    receive(16, 4 * MIB)
    until(lambda: (second.data / "bodies").stat().st_size >= 64 * MIB, 90, "no third copies are made")
    second.stop()
    small_disk(second, 600)
    fill(second, 200)
    receive(40, MIB)
    for member in away, first, third:
        member.stop()
    for member in net.members:
        member.env |= faulty(member.dir, slow_ms=100)
        member.launch()
    net.healthy()
    third.wipe()
    until(lambda: third.said("lacks copies"), 60, "the loss was not found")
    time.sleep(1.5)
    if not CONTROL:
        first.insist(away, os.urandom(1000))
    for member in net.members:
        member.signal(signal.SIGSTOP)
    time.sleep(15)
    for member in net.members:
        member.signal(signal.SIGCONT)

    def is_whole():
        return first.get("/v1/status").get("group", {}).get("failures_to_spare") == 1

    need(not is_whole(), "the copies were made before the pause")
    began = time.monotonic()
    if not within(is_whole, 90, 0.5):
        return "90 s after a pause of 15 s, the copies have not been made"
    say("made in", time.monotonic() - began)


run(test)
