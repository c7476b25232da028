"""While the rotation is with the root, the old key imports Goma and Beni, and revokes Goma. The new key reissues from
the older file, which nodes take. To get Beni back the sheet is imported again, and that enrols Goma's seized key.
Control: the reissue has `--office`.
"""

import time
from pathlib import Path

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Bunia"):
        net.enrol(folder)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    Path("offices.csv").write_text("name,key\n" + "".join(f"{it},{net.init_office(it)}\n" for it in ("Goma", "Beni")))
    net.cli("delegate", "import", "--dir", "delegate", "offices.csv", "--office", "HQ", show=True)
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ", show=True)
    net.cli("network", "rotate-delegate", "change.roster", "--key", net.key("key", "new", "--dir", "new"))
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    for folder in ("HQ", "new"):
        net.cli("roster", "update", "--dir", folder, "change.roster")
    net.cli("delegate", "reissue", "--dir", "new", *["--office", "HQ"] * CONTROL, show=True)
    if net.cli("roster", "update", "--dir", "HQ", "new", must=False, show=True).returncode:
        net.cli("delegate", "reissue", "--dir", "new", "--office", "HQ", show=True)
    net.cli("delegate", "import", "--dir", "new", "offices.csv", "--office", "HQ", "--out", "new.roster", show=True)
    net.cli("roster", "update", "--dir", "Goma", "new.roster")
    net.start("Goma")
    time.sleep(2)
    net.send("HQ", "Goma", b"secret")
    if within(lambda: net.recv("Goma"), 20, 0.5):
        return "an import revived a revoked key, which read new mail"


run(test)
