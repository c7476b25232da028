"""The thief revoked Goma and Bunia, and the root brings Goma back. The new key enrols Uvira, and gives Goma a successor
after a seizure. A further take-over fails, and is then run with both names. Then the new key's folder is restored from
its backup and updated, and it is run once more. Control: no failed command, and no restore.
"""

import shutil

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    for name in ("Goma", "Bunia"):
        net.cli("delegate", "revoke", "--dir", "delegate", name, "--office", "HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster", "--stolen-since", "good.roster", "--bring-back", "Goma")
    shutil.copytree("new-delegate", "its-backup")
    new = "--dir", "new-delegate", "--office", "HQ"
    net.cli("delegate", "take-over", *new, show=True)
    net.cli("delegate", "enrol", *new, "Uvira", "--key", net.init_office("Uvira"))
    net.cli("delegate", "revoke", *new, "Goma")
    net.cli("delegate", "succeed", *new, "Goma", "--key", successor := net.init_office("goma2"))
    both = "--bring-back", "Goma", "--bring-back", "Bunia"

    def harm_of_a_repeat(must):
        net.cli("delegate", "take-over", *new, *both, must=must, show=True)
        if net.office_in("HQ", "Goma")["key"] != successor or not net.office_in("HQ", "Uvira"):
            return f"a repeat has undone the new key's work: {net.json('roster', 'show', 'HQ')['offices']}"

    if not CONTROL:
        failed = net.cli("delegate", "take-over", *new, "--bring-back", "Nowhere", must=False, show=True)
        need(failed.returncode, "the command with the wrong name did not fail")
    if (harm := harm_of_a_repeat(must=True)) or CONTROL:
        return harm
    shutil.rmtree("new-delegate")
    shutil.copytree("its-backup", "new-delegate")
    net.cli("roster", "update", "--dir", "new-delegate", "HQ", show=True)
    return harm_of_a_repeat(must=False)


run(test)
