"""A copy with a bad block counts, so a loss that `failures_to_spare` allows must lose no mail.

The copies lie at members 1 and 3, since member 2 has no room for third ones. They are older than the last change of
members, so that this is not the fault of scrub_never_reaches_new_mail.py. The last one at member 1 goes bad, and
member 3 loses its disk 3 s later.

--control leaves the damage out.
"""

import os
import time

from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, run, say


def test():
    net = Group()
    first, second, third = net.members
    net.offices[1].stop()
    net.healthy()
    net.keep_from_third_copies(second)
    second.stop()
    bodies = [os.urandom(100_000) for _ in range(60)]
    sent = {first.insist("office-2", body): digest(body) for body in bodies}
    second.launch()
    net.healthy()
    if not CONTROL:
        with open(first.data / "bodies", "r+b") as file:
            file.seek((len(file.read().rstrip(b"\0")) - 50_000) // 512 * 512)
            file.write(os.urandom(512))
    time.sleep(3)
    say("failures_to_spare:", net.healthy()["failures_to_spare"], "so member 3 loses its disk")
    third.wipe()
    time.sleep(1)
    net.healthy()
    if lost := net.deliver(net.offices[1], sent):
        return f"a loss that failures_to_spare allowed lost mail: {lost}"


run(test)
