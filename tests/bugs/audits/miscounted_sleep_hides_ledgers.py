"""An audit export has the ledger of every message that may have been keyed in its period (docs/operations.md).
A laptop accepts a report at 23:00 UTC, whose recipient is back at 01:00. Its hardware clock then jumps three hours
ahead during a short sleep, as when another system writes local time to it. Each day is exported once it has ended.

--control: the sleep is measured rightly.
"""

import time
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from rig.program import cli, must
from rig.times import DAY, HOUR, World
from rig.verdict import CONTROL, need, run, until


def test():
    net = World(offices=3, ago=time.time() % DAY - DAY - 23 * HOUR)
    laptop, hq, third = net.offices
    hq.greet(laptop)
    must("roster", "export", "--dir", laptop.dir, "roster")

    def sleep(seconds):
        laptop.signal(SIGSTOP)
        net.go_on(seconds)
        third.restart()  # An idle relay has yet to look at its clock.
        third.ready()
        laptop.signal(SIGCONT)
        third.greet(laptop)

    def audit_yesterday():
        day = time.strftime("%F", time.gmtime(net.now() - DAY))
        period = "--from", day, "--until", day
        must("audit", "export", "--dir", laptop.dir, *period, "--out", day)
        need(cli("audit", "check", day, "--roster", "roster", *period, show=True).returncode == 0, "an audit fails")
        return Path(day).read_text()

    hq.stop()
    earlier = laptop.send(hq, b"an earlier note", "&channel=other")
    until(lambda: laptop.fate(earlier)[1] == "recipient_unreachable", 60, "the recipient is not found away")
    time.sleep(10)
    id = laptop.send(hq, bytes(1 << 20))
    sleep(2 * HOUR)
    exports = audit_yesterday()
    need(not laptop.message(id)["exposure"], "the report was keyed on the first day")
    hq.start()
    need(len(hq.take(2, 60)) == 2, "the mail does not arrive")
    laptop.await_state(id, "collected")

    laptop.signal(SIGSTOP)
    net.add_uptime(laptop, 0 if CONTROL else 3 * HOUR)
    laptop.signal(SIGCONT)
    hq.greet(laptop)
    sleep(DAY)
    if f'"{id}"' not in exports + audit_yesterday():
        return "the ledger of a delivered report is in neither day's export, and both pass"


run(test)
