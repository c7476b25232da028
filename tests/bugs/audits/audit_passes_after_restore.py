"""An office is restored from a backup that lacks a message's ledger. Its export for that day must fail, and one for
the days after must pass. Control: the office only restarts.
"""

import time
from pathlib import Path

from rig.deployment import Deployment, inbox
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.cli("roster", "export", "--dir", "delegate", "agency.roster")
    net.run("HQ", "Goma")
    began = time.time()
    net.cli("backup", "--dir", "Goma", "--out", "goma.backup")
    id = net.send("Goma", "HQ", b"x")
    until(lambda: inbox("HQ"), 30, "not delivered")
    net.stop("Goma")
    if not CONTROL:
        Path("Goma/data").rename("lost")
        net.cli("restore", "--dir", "Goma", "goma.backup")
    net.start("Goma")
    net.ready("Goma")

    def passes(days_ahead):
        day = time.strftime("%Y-%m-%d", time.gmtime(began + days_ahead * 86400))
        Path("export").write_text(net.cli("audit", "export", "--dir", "Goma", "--from", day).out)
        return net.cli("audit", "check", "export", "--roster", "agency.roster", must=False).returncode == 0

    if not within(lambda: passes(2), 60):
        return "the restored office fails the audit of a later period"
    if passes(0) != (id in Path("export").read_text()):
        return "the audit's verdict does not say whether the ledger is there"


run(test)
