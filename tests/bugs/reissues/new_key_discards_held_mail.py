"""Bunia's mail is held for Goma. Bunia is then given a new key on a new machine. Goma fetches the parcel and throws it
away with no warning, and the old Bunia, which still runs, reads `held` for good. Control: no new key.
"""

import re
import time
from pathlib import Path

from rig.deployment import Deployment, api, inbox, state
from rig.node import configure
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.cli("delegate", "mailbox", "--dir", "delegate", "HQ", "--for-all")
    configure("Goma", 'mailbox = "HQ"')
    net.run("HQ", "Bunia", "Goma")
    time.sleep(6)
    net.stop("Goma")
    id = net.send("Bunia", "Goma", b"x")
    until(lambda: state("Bunia", id)[0] == "held", 40, "not held", step=0.2)
    if not CONTROL:
        net.cli(
            "delegate",
            "succeed",
            "--dir",
            "delegate",
            "Bunia",
            "--key",
            net.init_office("new"),
            "--office",
            "HQ",
            show=True,
        )
    time.sleep(5)
    net.start("Goma")
    net.ready("Goma")
    if not within(lambda: inbox("Goma"), 25, step=0.2) and state("Bunia", id)[0] == "held":
        holds = re.search(r"^splitmesh_outbox_messages (\d+)", api("HQ", "GET", "/metrics")[1].decode(), re.M)[1]
        warnings = Path("Goma.log").read_text().count("WARN")
        return (
            f"the mail is neither delivered nor failed: its sender reads `held`, the mailbox has {holds} "
            f"messages, and Goma logs {warnings} warnings"
        )


run(test)
