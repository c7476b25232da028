"""An office sends mail, and is then succeeded by a new machine. The successor's export for that day holds no ledger,
and the audit passes with the office counted as present. Control: the successor takes over the data with `key
adopt`.
"""

import json
import shutil
import time
from pathlib import Path

from rig.deployment import Deployment, inbox
from rig.verdict import CONTROL, run, until


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("HQ", "Goma")
    ids = [net.send("Goma", "HQ", b"x") for _ in range(5)]
    until(lambda: len(inbox("HQ")) == 5, 20, "not delivered", step=0.2)
    Path("recovery").write_text(net.cli("key", "recovery", "--dir", "Goma").out)
    net.stop("Goma")
    net.cli(
        "delegate",
        "succeed",
        "--dir",
        "delegate",
        "Goma",
        "--key",
        net.init_office("new"),
        "--office",
        "HQ",
        "--out",
        "now.roster",
    )
    net.cli("roster", "update", "--dir", "new", "now.roster")
    if CONTROL:
        shutil.rmtree("new/data", ignore_errors=True)
        shutil.move("Goma/data", "new/data")
        net.cli("key", "adopt", "--dir", "new", "--recovery-key", "recovery")
    net.start("new")
    net.ready("new")
    period = [
        "--from",
        time.strftime("%Y-%m-%d", time.gmtime(time.time() - 20 * 86400)),
    ]
    if net.cli("audit", "export", "--dir", "new", *period, "--out", "goma.ledgers", must=False, show=True).returncode:
        return None
    r = net.cli("audit", "check", "goma.ledgers", "--roster", "now.roster", *period, "--json", must=False)
    lacking = [id for id in ids if id not in Path("goma.ledgers").read_text()]
    if lacking and r.returncode == 0 and "Goma" not in json.loads(r.out)["missing"]:
        return (
            f"a store that is seconds old signs for 21 days; the audit passes without {len(lacking)} messages "
            "that were shared"
        )


run(test)
