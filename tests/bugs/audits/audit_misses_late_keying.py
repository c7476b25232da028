"""Mail that is accepted in one period, and leaves after that period's export, is in no export, and both audits pass.
The clocks stand just before midnight. Control: the recipient is online, so the mail leaves at once.
"""

import os
import time
from pathlib import Path

from rig.clocks import faketime
from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.cli("roster", "export", "--dir", "delegate", "agency.roster")
    midnight = (int(time.time()) // 86400 + 2) * 86400
    offset = midnight - 15 - int(time.time())
    os.environ.update(faketime(FAKETIME=f"+{offset}", NO_FAKE_STAT="1"))
    first, second = (time.strftime("%Y-%m-%d", time.gmtime(t)) for t in (midnight - 1, midnight))
    net.run("HQ", *(["Goma"] if CONTROL else []))
    id = net.send("HQ", "Goma", b"x" * 20000)
    need(net.message("HQ", id)["accepted_at"] < midnight, "too slow")
    within(lambda: time.time() + offset > midnight + 2, 30, step=0.2)

    def audit(day):
        net.cli("audit", "export", "--dir", "HQ", "--from", day, "--until", day, "--out", day)
        r = net.cli(
            "audit", "check", day, "--roster", "agency.roster", "--from", day, "--until", day, must=False, show=True
        )
        return r.returncode == 0 and id not in Path(day).read_text()

    misses = audit(first)  # after its period has ended
    if not CONTROL:
        net.cli("roster", "update", "--dir", "Goma", "delegate")
        net.start("Goma")
    until(lambda: net.message("HQ", id).get("state") == "delivered", 40, "not delivered", step=0.2)
    if audit(second) and misses:
        return f"{id} was shared and delivered, and is in neither of two consecutive exports, which both pass"


run(test)
