"""A block of the first day's history is lost. A message of the next day, which still waits, is among that block's
numbers. The first day's export lacks ledgers, so its audit must fail.

--control: the next day has no mail.
"""

import time

from rig.disks import change_database, lose_parity
from rig.program import cli, must
from rig.times import DAY, HOUR, World
from rig.verdict import CONTROL, need, run


def test():
    net = World(offices=2, ago=time.time() % DAY + DAY - HOUR)
    a, b = net.offices
    day = time.strftime("%F", time.gmtime(net.now()))
    ids = a.batch(b, [({}, b"x")] * 100)
    need(len(b.take(100, 60)) == 100, "not delivered")
    a.await_collected(ids)
    net.down()
    net.go_on(DAY)
    net.start()
    if not CONTROL:
        a.await_state(a.batch(b, [({}, b"x")] * 10)[-1], "delivered")
    time.sleep(1)
    a.stop()
    lose_parity(a)
    change_database(a, "UPDATE history SET row = zeroblob(99) WHERE span = 0")
    a.start()
    a.ready()
    must("roster", "export", "--dir", a.dir, "roster")
    must("audit", "export", "--dir", a.dir, "--from", day, "--until", day, "--out", "export")
    done = cli("audit", "check", "export", "--roster", "roster", show=True)
    need("100 ledgers" not in done.out, "nothing is lost")
    if done.returncode == 0:
        return f"the audit passes, though the day's ledgers are lost: {done.out}"


run(test)
