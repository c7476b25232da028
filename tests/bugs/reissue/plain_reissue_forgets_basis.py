"""The thief revoked Bunia. The new key reissues --as-in, enrols Uvira and gives the seized Goma a successor. A plain
`reissue --office` follows, as nodes and `doctor` advise. The first is then repeated with the same file and --bring-back
Bunia, as it advised. Control: no plain reissue.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    net.cli("delegate", "revoke", "--dir", "delegate", "Bunia", "--office", "HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster")
    new = "--dir", "new-delegate", "--office", "HQ"
    net.cli("delegate", "reissue", *new, "--as-in", "good.roster", show=True)
    net.cli("delegate", "enrol", *new, "Uvira", "--key", net.init_office("Uvira"))
    net.cli("delegate", "succeed", *new, "Goma", "--key", successor := net.init_office("goma2"))
    if not CONTROL:
        net.cli("delegate", "reissue", *new, show=True)
    net.cli("delegate", "reissue", *new, "--as-in", "good.roster", "--bring-back", "Bunia", must=False, show=True)
    if net.office_in("HQ", "Goma")["key"] != successor or not net.office_in("HQ", "Uvira"):
        return f"a repeat has undone the new key's work: {net.json('roster', 'show', 'HQ')['offices']}"


run(test)
