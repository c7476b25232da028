"""The thief revoked Goma and Bunia. The new key reissues with --bring-back Goma, enrols Uvira, and gives Goma a
successor after a seizure. A further reissue names the wrong file, fails and signs nothing. It is then run with the
first file and --bring-back Bunia added, as the first run advised. Then the new key's folder is restored from its backup
and updated, as the guide says, and it is run once more. Control: no failed command, and no restore.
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
    net.rotate("change.roster")
    shutil.copytree("new-delegate", "its-backup")
    new, goma = ("--dir", "new-delegate", "--office", "HQ"), ("--bring-back", "Goma")
    net.cli("delegate", "reissue", *new, "--as-in", "good.roster", *goma, show=True)
    net.cli("delegate", "enrol", *new, "Uvira", "--key", net.init_office("Uvira"))
    net.cli("delegate", "revoke", *new, "Goma")
    net.cli("delegate", "succeed", *new, "Goma", "--key", successor := net.init_office("goma2"))
    both = *goma, "--bring-back", "Bunia"

    def harm_of_a_repeat(must):
        net.cli("delegate", "reissue", *new, "--as-in", "good.roster", *both, must=must, show=True)
        if net.office_in("HQ", "Goma")["key"] != successor or not net.office_in("HQ", "Uvira"):
            return f"a repeat has undone the new key's work: {net.json('roster', 'show', 'HQ')['offices']}"

    if not CONTROL:
        failed = net.cli("delegate", "reissue", *new, "--as-in", "net.roster", *both, must=False, show=True)
        need(failed.returncode, "the command with the wrong file did not fail")
    if (harm := harm_of_a_repeat(must=True)) or CONTROL:
        return harm
    shutil.rmtree("new-delegate")
    shutil.copytree("its-backup", "new-delegate")
    net.cli("roster", "update", "--dir", "new-delegate", "HQ", show=True)
    return harm_of_a_repeat(must=False)


run(test)
