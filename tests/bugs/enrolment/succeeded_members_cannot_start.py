# Expected to fail: no member shows the inbox
"""An office of three members is given a new key through itself. After the next restart it serves nothing, so its inbox
cannot be read and no backup can be taken. `key adopt` helps only if one member happens to hold all the mail.
Control: the change is published through another office.
"""

import shutil
from pathlib import Path

from rig.deployment import Deployment, inbox, post
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Bunia")
    members = net.grow("HQ")
    Path("recovery").write_text(net.cli("key", "recovery", "--dir", "HQ").out)
    for i in range(30):
        post(members[i % 3], "Goma", b"out")
        post("Bunia", "HQ", b"in")
    until(lambda: len(inbox("HQ")) == 30, 20, "not delivered", step=0.2)
    through = "Bunia" if CONTROL else "HQ"
    if net.cli(
        "delegate",
        "succeed",
        "--dir",
        "delegate",
        "HQ",
        "--key",
        net.init_office("new"),
        "--office",
        through,
        must=False,
        show=True,
    ).returncode:
        return None
    net.cli("roster", "update", "--dir", "new", "delegate")
    until(lambda: net.office_in("Bunia", "HQ") == net.office_in("new", "HQ"), 10, "not published", step=0.2)
    for folder in members:
        net.processes[folder].kill()
    for folder in members:
        net.stop(folder)
        net.start(folder)
    if within(lambda: any(len(inbox(folder)) == 30 for folder in members), 25, step=0.2):
        return None
    print(Path("HQ.log").read_text().splitlines()[-1])
    backups = [
        net.cli("backup", "--dir", folder, "--out", folder + ".backup", must=False).returncode for folder in members
    ]
    adoptions = []
    for folder in members:
        net.stop(folder)
        shutil.rmtree("new/data", ignore_errors=True)
        shutil.copytree(f"{folder}/data", "new/data")
        adoptions.append(
            net.cli("key", "adopt", "--dir", "new", "--recovery-key", "recovery", must=False, show=True).returncode
        )
    return f"no member shows the inbox; `backup` exits {backups}, and `key adopt` {adoptions}"


run(test)
