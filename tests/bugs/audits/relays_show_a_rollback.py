"""A snapshot rolls a sender back, and its relays notice. That is evidence, so its export must fail by itself: at once,
after a restart, and after a restore. An export of later days must pass.

--control: its `data` is only moved to another disk, so the audit cannot tell.
"""

import shutil
import time
from pathlib import Path

from rig.audit import audit
from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run, until


def verdict(office, *period):
    Path("export").unlink(missing_ok=True)
    until(lambda: office.get("/v1/audit/coverage")["whole_from"], 60, "its new store is not dated")
    must("audit", "export", "--dir", office.dir, *period, "--out", "export")
    return audit("export")["verdict"]


def test():
    a, b = Network(offices=2, relays=48).offices
    b.greet(a)
    a.cli("roster export", "roster")
    a.stop()
    copy = snapshot(a)
    a.start()
    a.await_state(a.send(b, b"secret"), "delivered")
    b.stop()
    a.stop()
    if CONTROL:
        shutil.copytree(a.data, a.dir / "moved")
        shutil.rmtree(a.data)
        (a.dir / "moved").rename(a.data)
    else:
        roll_back(a, copy)
    a.start()
    verdicts = [verdict(a)]
    need(bool(a.said("store_rolled_back")) != CONTROL, "the relays are wrong")
    a.restart()
    verdicts.append(verdict(a))
    must("backup", "--dir", a.dir, "--out", "backup")
    a.stop()
    shutil.rmtree(a.data)
    must("restore", "--dir", a.dir, "backup")
    a.start()
    verdicts.append(verdict(a))
    verdicts.append(verdict(a, "--from", time.strftime("%F", time.gmtime(time.time() + 2 * 86400))))
    if verdicts != 3 * ["cannot_tell" if CONTROL else "fails"] + ["passes"]:
        return f"at once, after a restart, after a restore and for later days, the verdicts are {verdicts}"


run(test)
