"""While the rotation is with the root, the old key enrols Goma from the sheet, and revokes it when it is seized. The
second key works without --office: it reissues, imports the same sheet, and writes its roster with --out. Its machine is
then stolen. It is disowned since that file, and the third key takes over. Goma's key must stay void.

--control: the root drafts the second rotation on the second key's file too.
"""

from pathlib import Path

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, within


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    Path("offices.csv").write_text(f"name,key\nGoma,{net.init_office('Goma')}\n")
    net.cli("delegate", "import", "--dir", "delegate", "offices.csv", "--office", "HQ")
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ", show=True)
    net.rotate("change.roster")
    net.cli("delegate", "reissue", "--dir", "new-delegate")
    net.cli("delegate", "import", "--dir", "new-delegate", "offices.csv", "--out", "good.roster")
    if CONTROL:
        net.cli("roster", "export", "--dir", "new-delegate", "change.roster")
    net.draft_rotation("change.roster", "--stolen-since", "good.roster", folder="third")
    done = net.cli("delegate", "reissue", "--dir", "third", "--office", "HQ", show=True)
    if not (net.office_in("HQ", "Goma") or {"revoked": True})["revoked"]:
        net.cli("roster", "update", "--dir", "Goma", "HQ")
        net.start("Goma")
        net.send("HQ", "Goma", b"secret")
        if within(lambda: net.recv("Goma") == b"secret", 30, 0.5):
            return f"the seized Goma reads new mail: {done.out}"


run(test)
