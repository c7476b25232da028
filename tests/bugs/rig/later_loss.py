"""An office sends nothing on one day, and 300 notes on the next, of whose history some is then lost. The first day
lacks nothing, so its audit must not fail. If what is left dates the loss, only the second day is in doubt
(docs/store.md).

--control: nothing is damaged.
"""

import time

from .audit import audit, causes, is_whole
from .disks import lose_parity
from .program import must
from .times import DAY, HOUR, World
from .verdict import CONTROL, need


def wrong_verdict(damage, is_dated):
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
        return audit(*(f"{office.name}-{len(period)}" for office in (a, b)))

    first = check("--from", day, "--until", day)
    if first["verdict"] == "fails":
        return "the audit of the day before the lost mail fails"
    if is_whole(first) != (CONTROL or is_dated):
        return f"the audit of the day before the lost mail finds {causes(first)}"
    if causes(check("--from", day)) - {"unwitnessed"} != (set() if CONTROL else {"incomplete"}):
        return "the audit of both days is wrong"
