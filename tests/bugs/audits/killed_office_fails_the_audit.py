"""An office's process is killed and starts again. Its machine never stops, and no disk is put back. A snapshot of the
running office would leave the same disk, so the audit must say that it cannot tell, and neither pass nor fail.

--control: it is stopped cleanly, and passes.
"""

import time
from pathlib import Path

from rig.network import Network
from rig.program import cli, must
from rig.verdict import CONTROL, run, within


def test():
    a, b = Network(offices=2, relays=48).offices
    b.greet(a)
    a.cli("roster export", "roster")
    days = {time.strftime("%F", time.gmtime())}
    (a.stop if CONTROL else a.kill)()
    a.start()
    a.ready()

    def check():
        Path("export").unlink(missing_ok=True)
        must("audit", "export", "--dir", a.dir, "--out", "export")
        return cli("audit", "check", "export", "--roster", "roster", show=True)

    if CONTROL:
        return (
            None if within(lambda: check().returncode == 0, 10, 1) else "an office that stopped cleanly does not pass"
        )
    time.sleep(5)  # An export that is made before the relays have answered is in doubt anyway.
    done = check()
    days.add(time.strftime("%F", time.gmtime()))
    if done.returncode != 5:
        return f"the audit of an office that lacks no ledger exits {done.returncode}"
    if not any(f"CANNOT TELL {a.name}, until {day}" in done.out for day in days):
        return "the report does not name the office and its days"


run(test)
