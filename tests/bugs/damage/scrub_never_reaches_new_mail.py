"""The scrub never rereads a copy that was written since the members last changed (P108, P107).

Twelve messages of 40 KB wait for an office that is off. Two blocks of the last one's copy at member 1 go bad. At
the scrub's least pace of 64 KiB a second a pass takes 6 s, and the script waits for 45 s (--full: for 11 minutes).
It then wipes the two other disks in turn, each when the office says that it can bear that.

--control restarts member 3 once after the mail was sent and before the damage, so that the mail is not "new".
"""

import os
import sys
import time

from rig.disks import flip
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, run, say, within


def test():
    net = Group()
    first, second, third = net.members
    net.offices[1].stop()
    net.healthy()
    time.sleep(3)
    bodies = [os.urandom(40_000) for _ in range(12)]
    sent = {first.insist("office-2", body): digest(body) for body in bodies}
    if CONTROL:
        third.stop()
        third.launch()
    net.healthy()
    flip(first, len((first.data / "bodies").read_bytes().rstrip(b"\0")) - 10_000)
    wait = 660 if "--full" in sys.argv else 45
    found = within(lambda: first.said("lacks copies"), wait, 0.5)
    if not found:
        return f"a bad copy was counted for {wait} s and never reread"
    time.sleep(2)
    for member in second, third:
        say("failures_to_spare:", net.healthy()["failures_to_spare"], "so", member.dir.name, "loses its disk")
        member.wipe()
        time.sleep(1)
    net.healthy()
    if lost := net.deliver(net.offices[1], sent):
        return f"one tolerated loss after a bad copy lost mail: {lost}"


run(test)
