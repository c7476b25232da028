"""An office whose clock is ahead accepts mail before it reaches a relay. It is delivered, and not collected, as on the
staff page. Each day's export is made after that day has ended. None has the ledger, and all pass. Control: the clock is
right.
"""

import os
import time
from pathlib import Path

from rig.clocks import faketime
from rig.deployment import Deployment, api, post
from rig.verdict import CONTROL, need, run, until


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.cli("roster", "export", "--dir", "delegate", "agency.roster")
    midnight = (int(time.time()) // 86400 + 2) * 86400
    offset = midnight - 45 - int(time.time())
    os.environ.update(faketime(FAKETIME=f"+{offset + (0 if CONTROL else 400 * 86400)}", NO_FAKE_STAT="1"))
    net.start("Goma")
    until(lambda: api("Goma", "GET", "/healthz")[0] == 200, 20, "no start")
    id = until(lambda: post("Goma", "HQ", b"x" * 20000)[1].get("id"), 25, "not accepted")
    os.environ["FAKETIME"] = f"+{offset}"
    net.run("HQ")
    until(lambda: net.message("Goma", id)["state"] == "delivered", 30, "not delivered", 0.3)
    need(time.time() + offset < midnight - 2, "too slow")
    until(lambda: time.time() + offset > midnight + 8, 60, "no midnight")
    net.send("Goma", "HQ", b"the next day's first mail")
    day = time.strftime("%Y-%m-%d", time.gmtime(midnight - 1))
    period = "--from", day, "--until", day
    net.cli("audit", "export", "--dir", "Goma", *period, "--out", "export", show=True)
    done = net.cli("audit", "check", "export", "--roster", "agency.roster", *period, must=False, show=True)
    print(
        [
            (it["accepted_at"] - midnight, it["keyed_by"] - midnight)
            for it in api("Goma", "GET", "/v1/audit")[1]["ledgers"]
        ]
    )
    if done.returncode == 0 and id not in Path("export").read_text():
        return "the export of the day on which mail was accepted, keyed and delivered lacks it, and passes"


run(test)
