# Expected to fail: Goma is revoked again
"""Under 0.5 a thief revokes Goma. The new key reissues, and then follows that command's advice to run it again with
`--bring-back Goma`, while Bunia is off. All are upgraded, and Bunia starts. Goma must stay in force. Control: Bunia is
switched off only after it has heard.
"""

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, need, run, until


def test():
    net = Mixed(release("0.5"))
    net.found()
    for name in ("HQ", "Goma", "Bunia"):
        net.enrol(name)
    net.run("HQ", "Bunia")
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster")
    reissue = "delegate", "reissue", "--dir", "new-delegate", "--as-in", "good.roster", "--office", "HQ"
    net.cli(*reissue, show=True)
    net.stop("Bunia")
    # So that it does not matter how much of the first reissue it had saved.
    net.cli("roster", "update", "--dir", "Bunia", "new-delegate")
    net.cli(*reissue, "--bring-back", "Goma", show=True)
    if CONTROL:
        net.cli("roster", "update", "--dir", "Bunia", "new-delegate")
    for relay in net.all_relays():
        until(lambda relay=relay: not net.office_in(relay, "Goma")["revoked"], 60, f"{relay} did not hear", 0.2)
    net.upgrade(*net.all_relays(), "HQ", "Bunia", "new-delegate")
    net.ready("HQ")
    need(not net.office_in("HQ", "Goma")["revoked"], "the upgrade alone revoked Goma")
    net.start("Bunia")
    net.ready("Bunia")
    # The delegate's folder takes in all that Bunia holds, and passes it on with this.
    net.cli("delegate", "rename", "--dir", "new-delegate", "Bunia", "Sake", "--office", "Bunia")
    net.cli("roster", "update", "--dir", "HQ", "new-delegate")
    if net.office_in("HQ", "Goma")["revoked"]:
        return "Goma is revoked again, since an office that had been off has started"


run(test)
