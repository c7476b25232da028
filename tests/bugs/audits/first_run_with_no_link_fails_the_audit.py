"""A new office first runs with no link, sends nothing, and is stopped with SIGTERM. It then starts with its links. No
relay remembers it, so the audit cannot tell. It must not fail the office, nor say that it has crashed.

--control: its first run has links, and it passes.
"""

import time

from rig.deployment import Deployment, api
from rig.verdict import CONTROL, run, until


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Camp")
    if CONTROL:
        net.run("Camp")
    else:
        net.start("Camp")
        until(lambda: api("Camp", "GET", "/healthz")[0] == 200, 30, "the office does not start")
    net.stop("Camp")
    if not CONTROL:
        net.run()
    net.start("Camp")
    net.ready("Camp")
    until(lambda: net.status("Camp").get("can_send"), 60, "the office cannot send")
    time.sleep(5)  # An export that is made before the relays have answered is in doubt anyway.
    net.cli("roster", "export", "--dir", "Camp", "roster")
    net.cli("audit", "export", "--dir", "Camp", "--out", "camp.ledgers")
    check = net.cli("audit", "check", "camp.ledgers", "--roster", "roster", must=False, show=True)
    if check.returncode != (0 if CONTROL else 5):
        return f"the audit of an office that has never crashed, moved or been off for a day exits {check.returncode}"
    if not CONTROL and "a run with no link" not in check.out:
        return "the report gives no cause that is true"


run(test)
