"""As rotations/as_in_refused_roster_revives_key, but the root drafts the second rotation on a fresh export, as the
guide advises. The third key's own folder thus shows that Goma's key is revoked. It must stay void (P164).

--control: the root drafts on its last file.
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
    if not CONTROL:
        net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.draft_rotation("change.roster", "--stolen-since", "good.roster", folder="third")
    done = net.cli("delegate", "reissue", "--dir", "third", "--office", "HQ", show=True)
    if not (net.office_in("HQ", "Goma") or {"revoked": True})["revoked"]:
        net.cli("roster", "update", "--dir", "Goma", "HQ")
        net.start("Goma")
        net.send("HQ", "Goma", b"secret")
        if within(lambda: net.recv("Goma") == b"secret", 30, 0.5):
            return f"the seized Goma reads new mail: {done.out}"


run(test)
