# Expected to fail: the sender reads `held` while the mailbox has 0
"""Mail is held for an office, which is then succeeded by one that names no mailbox. The mailbox hands the parcel to
the successor, which cannot open it, and erases it. The sender reads `held` for good. Control: the successor names
the mailbox too, so the mail is sealed again.
"""

import re
import time

from rig.deployment import Deployment, api, inbox, state
from rig.node import configure
from rig.verdict import CONTROL, run, until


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
    net.stop("Bunia")
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ")
    net.cli("delegate", "succeed", "--dir", "delegate", "Goma", "--key", net.init_office("new"), "--office", "HQ")
    net.cli("roster", "update", "--dir", "new", "delegate")
    if CONTROL:
        configure("new", 'mailbox = "HQ"')
    for shift in ("new", "Bunia", "new"):
        net.start(shift)
        net.ready(shift)
        time.sleep(18)
        if shift == "Bunia":
            told = state("Bunia", id)
            holds = int(
                re.search(r"^splitmesh_outbox_messages (\d+)", api("HQ", "GET", "/metrics")[1].decode(), re.M)[1]
            )
        got = inbox(shift)
        net.stop(shift)
    print(told, holds, got)
    if told[0] == "held" and not got:
        return (
            f"the sender reads `held` while the mailbox has {holds} messages, and nothing comes in the "
            "successor's next shift"
        )


run(test)
