"""While the rotation is with the root, the old key enrols Goma from the sheet, and revokes it. The new key works
without --office: it reissues from the older file, and imports the same sheet. Its roster is given to Bunia, which has
been off, and Bunia starts. Nodes refuse that reissue, so they must not take what rests on it. Control: the reissue and
import have --office. --stuck: the roster goes to HQ instead, which refuses it, and the reissue is run again with
--office as advised.
"""

import sys
import time
from pathlib import Path

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, say, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Bunia"):
        net.enrol(folder)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    Path("offices.csv").write_text(f"name,key\nGoma,{net.init_office('Goma')}\n")
    net.cli("delegate", "import", "--dir", "delegate", "offices.csv", "--office", "HQ")
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ", show=True)
    net.rotate("change.roster")
    new = "--dir", "new-delegate", *["--office", "HQ"] * CONTROL
    net.cli("delegate", "reissue", *new, show=True)
    net.cli("delegate", "import", *new, "offices.csv", "--out", "new.roster", show=True)
    if "--stuck" in sys.argv:
        net.cli("roster", "update", "--dir", "HQ", "new.roster", must=False, show=True)
        again = net.cli("delegate", "reissue", "--dir", "new-delegate", "--office", "HQ", must=False, show=True)
        return again.returncode and f"the reissue that nodes advise fails: {again.err}"
    net.cli("roster", "update", "--dir", "Bunia", "new.roster", show=True)
    net.start("Bunia")
    time.sleep(10)
    say([(it["id"], it["name"], it["revoked"]) for it in net.json("roster", "show", "HQ")["offices"]])
    say({it: net.status(it).get("why_not") for it in ("HQ", "Bunia")})
    net.cli("roster", "update", "--dir", "Goma", "new.roster")
    net.start("Goma")
    time.sleep(10)
    links = net.status("Goma").get("links_up")
    net.cli("send", "--dir", "Goma", "--to", "HQ", given=b"from the thief", must=False, show=True)
    net.cli("send", "--dir", "HQ", "--to-all", given=b"secret", must=False, show=True)
    got = [within(lambda: net.recv(it), 15, 0.5) for it in ("HQ", "Goma")]
    say(net.status("Goma").get("why_not"))
    net.cli("delegate", "reissue", "--dir", "new-delegate", "--office", "HQ", must=False, show=True)
    if any(got) or links:
        return f"the revoked key has {links} links, and this mail passed: {got}"


run(test)
