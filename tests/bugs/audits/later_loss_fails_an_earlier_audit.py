# Expected to fail: the audit of the day before the lost mail fails
"""When sent mail's history is lost, "an audit of their period fails" (docs/store.md).

An office sends nothing on one day, and 300 notes on the next, whose history is then lost. The first day lacks nothing.

--control: nothing is damaged.
"""

import time

from rig.disks import lose_parity, root_page, zero_database
from rig.program import cli, must
from rig.times import DAY, HOUR, World
from rig.verdict import CONTROL, need, run


def test():
    net = World(offices=2, ago=time.time() % DAY + DAY - HOUR)
    a, b = net.offices
    day = time.strftime("%F", time.gmtime(net.now()))
    net.down()
    net.go_on(DAY)
    net.start()
    ids = a.batch(b, [({}, b"x")] * 300)
    need(len(b.take(300, 60)) == 300, "not delivered")
    a.await_state(ids[-1], "collected")
    time.sleep(1)
    a.stop()
    if not CONTROL:
        lose_parity(a)
        zero_database(a, root_page(a, "history"), 512)
    a.start()
    b.greet(a)
    must("audit", "export", "--dir", a.dir, "--from", day, "--until", day, "--out", "export")
    must("roster", "export", "--dir", a.dir, "roster")
    done = cli("audit", "check", "export", "--roster", "roster", f"--allow-unwitnessed={a.name}")
    if done.returncode:
        return f"the audit of the day before the lost mail fails: {done.err}"


run(test)
