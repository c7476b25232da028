"""While the rotation is with the root, the old key imports Goma. The new key works without --office: it reissues from
the older file and imports the same sheet. Goma is seized, and the new key revokes it. HQ is handed that roster, and
`reissue --office` is run. --carried: an office that was off carries the roster in first, so that the
revocation is in force. --succeed: Goma gets a successor too. Control: the old key imports nothing.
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

    def start_goma(source):
        net.cli("roster", "update", "--dir", "Goma", source)
        net.start("Goma")
        net.ready("Goma")

    if not CONTROL:
        net.cli("delegate", "import", "--dir", "delegate", "offices.csv", "--office", "HQ")
        start_goma("delegate")
    net.rotate("change.roster")
    new = "--dir", "new-delegate"
    net.cli("delegate", "reissue", *new, show=True)
    net.cli("delegate", "import", *new, "offices.csv", show=True)
    if CONTROL:
        start_goma("new-delegate")
    net.revoke_unpublished(*new, "Goma", "--out", "new.roster")
    if "--succeed" in sys.argv:
        net.cli(
            "delegate", "succeed", *new, "Goma", "--key", net.init_office("goma2"), "--out", "new.roster", show=True
        )

    def show():
        offices = net.json("roster", "show", "HQ")["offices"]
        say(
            [(it["id"], it["name"], it["key"][:6], it["revoked"]) for it in offices],
            "Goma's links:",
            net.status("Goma").get("links_up"),
        )

    if "--carried" in sys.argv:
        net.cli("roster", "update", "--dir", "Bunia", "new.roster", show=True)
        net.start("Bunia")
        time.sleep(10)
    net.cli("roster", "update", "--dir", "HQ", "new.roster", must=False, show=True)
    show()
    again = net.cli("delegate", "reissue", *new, "--office", "HQ", must=False, show=True)
    if again.returncode:
        net.cli("delegate", "revoke", *new, "Bunia", "--office", "HQ", must=False, show=True)
        net.cli("roster", "export", "--dir", "HQ", "third.roster")
        net.cli("network", "rotate-delegate", "third.roster", "--key", net.key("key", "new", "--dir", "third"))
        net.cli("network", "sign", "third.roster", "--dir", "root", "--yes")
        net.cli("roster", "update", "--dir", "third", "third.roster", must=False, show=True)
        third = net.cli("delegate", "reissue", "--dir", "third", "--office", "HQ", must=False, show=True, timeout=200)
        show()
        return f"the advised reissue fails: {again.err}. After the advised rotation: {third.err or third.out}"
    net.cli("send", "--dir", "HQ", "--to", "Goma", given=b"secret", must=False, show=True)
    got = within(lambda: net.recv("Goma") == b"secret", 40, 0.5)
    show()
    if got:
        return 'the key that the new delegate revoked reads new mail after its reissue was "Published"'


run(test)
