"""Three members are stopped one after another for a change of key, and the last two accept mail meanwhile. `key adopt`
takes the first one's data with no word, and the successor has no record of that mail. Control: the mail is accepted
at all three, and a backup is restored.
"""

import shutil
from pathlib import Path

from rig.deployment import Deployment, inbox, post, state
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Bunia")
    net.grow("HQ")
    Path("recovery").write_text(net.cli("key", "recovery", "--dir", "HQ").out)
    if not CONTROL:
        net.stop("HQ")
    ids = [
        until(
            lambda: (r := post("HQ2", "Goma", b"x", key=str(i)))[0] == 202 and r[1]["id"], 20, "not accepted", step=0.2
        )
        for i in range(20)
    ]
    net.cli("backup", "--dir", "HQ2", "--out", "backup")
    for folder in [folder for folder in net.processes if folder.startswith("HQ")]:
        net.stop(folder)
    net.cli("delegate", "succeed", "--dir", "delegate", "HQ", "--key", net.init_office("new"), "--office", "Bunia")
    net.cli("roster", "update", "--dir", "new", "delegate")
    if CONTROL:
        net.cli("restore", "--dir", "new", "--recovery-key", "recovery", "backup")
    else:
        shutil.rmtree("new/data", ignore_errors=True)
        shutil.move("HQ/data", "new/data")
        if net.cli("key", "adopt", "--dir", "new", "--recovery-key", "recovery", must=False, show=True).returncode:
            return None
    net.start("new")
    net.ready("new")
    net.cli("roster", "update", "--dir", "Goma", "delegate")
    net.start("Goma")
    net.ready("Goma")
    if not within(lambda: len(inbox("Goma")) == len(ids), 15, step=0.2):
        warnings = [line for line in Path("new.log").read_text().splitlines() if "WARN" in line]
        return (
            f"{len(inbox('Goma'))} of {len(ids)} accepted messages arrive, the successor answers "
            f"{state('new', ids[0])[0]}, and it logs {len(warnings)} warnings"
        )


run(test)
