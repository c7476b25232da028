"""For a deadline, "time switched off counts once the relays have told the time since the acceptance" (docs/api.md).
A laptop accepts a note with a deadline of a day, has it stamped, and is off for three days. It starts on a line whose
round trip is 2.1 s, as a busy satellite link's can be.

--control: the round trip is 1.2 s. --restore: the laptop stays on, and the note fails. The laptop is then restored from
a backup that has the stamp. "Mail that read `failed` can arrive only if it had `maybe_delivered`, if the recipient has
gone back too, or if the disk is from before the office heard the time for its deadline" (docs/promises.md).
"""

import sys
import time

from rig.program import must
from rig.proxy import far_proxy
from rig.times import DAY, World
from rig.verdict import CONTROL, need, run, say, until, within

RESTORE = "--restore" in sys.argv


def test():
    net = World(offices=2, relays=60)
    laptop, hq = net.offices
    hq.greet(laptop)
    hq.stop()
    earlier = laptop.send(hq, b"an earlier note", "&channel=other")
    until(lambda: laptop.fate(earlier)[1] == "recipient_unreachable", 60, "the recipient is not found away")
    time.sleep(10)
    id, backup = laptop.send(hq, b"only good for today", f"&deadline_s={DAY}"), net.home / "backup"
    time.sleep(3)
    if RESTORE:
        must("backup", "--dir", laptop.dir, "--out", backup)
        net.go_on(3 * DAY)
        laptop.await_state(id, "failed")
        need(not laptop.message(id).get("maybe_delivered"), "it may have been delivered")
        laptop.stop()
        laptop.data.rename(net.home / "old-data")
        must("restore", "--dir", laptop.dir, backup)
    else:
        laptop.stop()
        net.go_on(3 * DAY)
    hq.start()
    laptop.configure(far_proxy(7599, 0.6 if CONTROL else 1.05))
    laptop.start()
    until(lambda: laptop.state(id) in ("delivered", "failed"), 150, "the note does not settle")
    say(laptop.fate(id))
    if within(lambda: id in [entry["id"] for entry in hq.inbox()], 5):
        return "mail arrived two days after its deadline" + ", and after it read `failed`" * RESTORE


run(test)
