"""Goma gets a real successor, is renamed Goma Nord, and the successor is seized and revoked. The delegate's key is then
found stolen, and disowned since a roster from before all that. The agency's sheet is imported again. With --succeed: no
rename and no import, but `succeed` is run again. Control: a routine rotation.
"""

import sys
from pathlib import Path

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, within

BY_IMPORT = "--succeed" not in sys.argv


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    key, old, name = net.init_office("seized"), ("--dir", "delegate", "--office", "HQ"), "Goma"
    net.cli("delegate", "succeed", *old, name, "--key", key)
    if BY_IMPORT:
        net.cli("delegate", "rename", *old, name, name := "Goma Nord")
    net.cli("roster", "update", "--dir", "seized", "delegate")
    net.cli("delegate", "revoke", *old, name, show=True)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster", *(() if CONTROL else ("--stolen-since", "good.roster")))
    new = "--dir", "new-delegate", "--office", "HQ"
    net.cli("delegate", "reissue", *new, show=True)
    Path("offices.csv").write_text(f"name,key\n{name},{key}\n")
    net.cli("delegate", "import", *new, "offices.csv", must=False, show=True)
    if not BY_IMPORT:
        net.cli("delegate", "succeed", *new, name, "--key", key, must=False, show=True)
    net.cli("roster", "update", "--dir", "seized", "new-delegate", show=True)
    net.start("seized")
    net.cli("send", "--dir", "HQ", "--to", name, given=b"secret", must=False)
    if within(lambda: net.recv("seized") == b"secret", 20, 0.5):
        return "a key that was revoked before the reissue is in force again, and reads new mail"


run(test)
