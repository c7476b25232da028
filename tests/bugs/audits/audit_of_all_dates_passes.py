"""A restored office knows that it lacks ledgers. Its export with no --from must say so, and must not pass.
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
    if done.returncode == 0 and id not in Path("export").read_text():
        if "INCOMPLETE" not in done.out:
            return "an export of all dates lacks a ledger, as its own header says, and passes as whole"
        return "an export of all dates lacks a ledger, as the report says, and the exit code is 0"


run(test)
