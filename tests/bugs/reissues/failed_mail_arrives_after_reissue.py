"""Mail is held for Goma. A stolen delegate key revokes Goma, the mail is cancelled and reads `failed`, and the root
brings Goma back. The mailbox then delivers it. Control: no revocation, so the cancel reads `overdue` until
Goma has answered.
"""

import time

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
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    if not CONTROL:
        net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ")
    time.sleep(6)
    api("Bunia", "DELETE", f"/v1/messages/{id}")
    time.sleep(5)
    told = state("Bunia", id)
    print(told)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster", "--stolen-since", "good.roster", "--bring-back", "Goma")
    time.sleep(6)
    net.start("Goma")
    net.ready("Goma")
    got = within(lambda: inbox("Goma"), 20, step=0.2)
    if told[0] == "failed" and got:
        return (
            f"the sender was told {told} while Goma was off, and Goma then got it; the sender now reads "
            f"{state('Bunia', id)}"
        )


run(test)
