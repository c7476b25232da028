"""The delegate's thief gives Goma a successor that never runs. The root brings Goma back, on its one store, which
has every ledger. Its exports fail for all days up to then. Control: the thief only revokes Goma.
"""

import time

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, until


def test():
    net, day = Deployment(), time.strftime("%F", time.gmtime())
    net.found()
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Goma")
    net.send("Goma", "HQ", b"report")
    until(lambda: net.recv("HQ"), 20, "not delivered", 0.5)
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    theft = ("revoke", "Goma") if CONTROL else ("succeed", "Goma", "--key", net.init_office("thief"))
    net.cli("delegate", *theft, "--dir", "delegate", "--office", "HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster", "--stolen-since", "good.roster", "--bring-back", "Goma")
    net.cli("roster", "update", "--dir", "Goma", "new-delegate")
    until(lambda: net.status("Goma").get("can_send"), 60, "Goma is not back", 0.5)
    time.sleep(12)
    export = net.cli("audit", "export", "--dir", "Goma", "--from", day, "--out", "goma.ledgers", show=True)
    if "will not pass" in export.err:
        return f"an office that lost no ledger cannot be audited: {export.err}"


run(test)
