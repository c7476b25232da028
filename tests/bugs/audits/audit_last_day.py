"""An office exports on the last day of a period, and sends more that day. That mail is in neither of two consecutive
exports, and both pass. Control: the first export is made after midnight.
"""

import os
import time
from pathlib import Path

from rig.clocks import faketime
from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, until


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.cli("roster", "export", "--dir", "delegate", "agency.roster")
    midnight = (int(time.time()) // 86400 + 2) * 86400
    offset = midnight - 30 - int(time.time())
    os.environ.update(faketime(FAKETIME=f"+{offset}", NO_FAKE_STAT="1"))
    first, second = (time.strftime("%Y-%m-%d", time.gmtime(t)) for t in (midnight - 1, midnight))
    net.run("HQ", "Goma")

    def export(day):
        net.cli("audit", "export", "--dir", "HQ", "--from", day, "--until", day, "--out", day, show=True)

    def passes(day):
        period = "--from", day, "--until", day
        return not net.cli(
            "audit", "check", day, "--roster", "agency.roster", *period, must=False, show=True
        ).returncode

    if not CONTROL:
        export(first)
    id = net.send("HQ", "Goma", b"x" * 20000)
    until(lambda: net.recv("Goma"), 10, "not delivered")
    until(lambda: net.message("HQ", id)["state"] == "collected", 10, "not collected")
    need(time.time() + offset < midnight - 3, "too slow")
    until(lambda: time.time() + offset > midnight + 2, 40, "no midnight")
    if CONTROL:
        export(first)
    export(second)
    if passes(first) and passes(second) and id not in Path(first).read_text() + Path(second).read_text():
        return f"{id} was shared and collected, and is in neither of two consecutive exports, which both pass"


run(test)
