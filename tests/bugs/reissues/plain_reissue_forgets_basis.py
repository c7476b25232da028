"""The thief revoked Bunia, and is disowned. The new key enrols Uvira, gives the seized Goma a successor, and takes over
again. The root then brings Bunia back, which must undo none of that. Control: no second take-over.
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
    net.rotate("change.roster", "--stolen-since", "good.roster")
    new = "--dir", "new-delegate", "--office", "HQ"
    net.cli("delegate", "reissue", *new, show=True)
    net.cli("delegate", "enrol", *new, "Uvira", "--key", net.init_office("Uvira"))
    net.cli("delegate", "succeed", *new, "Goma", "--key", successor := net.init_office("goma2"))
    if not CONTROL:
        net.cli("delegate", "reissue", *new, show=True)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster", "--bring-back", "Bunia", folder="third")
    if net.office_in("HQ", "Bunia")["revoked"]:
        return "Bunia is not back"
    if net.office_in("HQ", "Goma")["key"] != successor or not net.office_in("HQ", "Uvira"):
        return f"a repeat has undone the new key's work: {net.json('roster', 'show', 'HQ')['offices']}"


run(test)
