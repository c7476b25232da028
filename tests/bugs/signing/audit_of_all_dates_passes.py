"""A restored office knows that it lacks ledgers. Its export with no --from warns of nothing, and passes as "all dates".
Control: the export has --from, and fails.
"""

from pathlib import Path

from rig.deployment import Deployment, api, inbox
from rig.verdict import CONTROL, run, until


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("HQ", "Goma")
    net.cli("backup", "--dir", "Goma", "--out", "goma.backup")
    id = net.send("Goma", "HQ", b"x")
    until(lambda: inbox("HQ"), 30, "not delivered")
    net.stop("Goma")
    Path("Goma/data").rename("lost")
    net.cli("restore", "--dir", "Goma", "goma.backup")
    net.start("Goma")
    net.ready("Goma")
    until(lambda: api("Goma", "GET", "/v1/audit/coverage")[1]["whole_from"], 30, "no date")
    net.cli("audit", "export", "--dir", "Goma", *(["--from", "2020-01-01"] * CONTROL), "--out", "export", show=True)
    net.cli("send", "--dir", "Goma", "--to", "HQ", "--channel", "audit", "--wait", "export")
    done = net.cli("audit", "gather", "--dir", "HQ", "--out", "audits", must=False, show=True)
    if done.returncode == 0 and "INCOMPLETE" not in done.out and id not in Path("export").read_text():
        return "an export of all dates lacks a ledger, as its own header says, and passes as whole"


run(test)
