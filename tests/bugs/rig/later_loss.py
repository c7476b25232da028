"""An office sends nothing on one day, and 300 notes on the next, of whose history some is then lost. The first day
lacks nothing, so only the second day's audit may fail (docs/store.md).

--control: nothing is damaged.
"""

import time

from .disks import lose_parity
from .program import cli, must
from .times import DAY, HOUR, World
from .verdict import CONTROL, need


def wrong_verdict(damage):
    net = World(offices=2, ago=time.time() % DAY + DAY - HOUR)
    a, b = net.offices
    day = time.strftime("%F", time.gmtime(net.now()))
    net.down()
    net.go_on(DAY)
    net.start()
    ids = a.batch(b, [({}, b"x")] * 300)
    need(len(b.take(300, 60)) == 300, "not delivered")
    a.await_collected(ids)
    time.sleep(1)
    a.stop()
    if not CONTROL:
        lose_parity(a)
        damage(a)
    a.start()
    b.greet(a)
    must("roster", "export", "--dir", a.dir, "roster")

    def check(*period):
        for office in (a, b):
            must("audit", "export", "--dir", office.dir, *period, "--out", f"{office.name}-{len(period)}")
        exports = (f"{office.name}-{len(period)}" for office in (a, b))
        return cli(
            "audit", "check", *exports, "--roster", "roster", *(f"--allow-unwitnessed={it.name}" for it in (a, b))
        )

    done = check("--from", day, "--until", day)
    if done.returncode:
        return f"the audit of the day before the lost mail fails: {done.err}"
    if (check("--from", day).returncode == 0) != CONTROL:
        return "the audit of both days is wrong"
