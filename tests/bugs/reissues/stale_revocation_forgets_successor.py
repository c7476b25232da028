"""While the rotation is with the root, the old key gives Goma the successor B, which is seized and revoked. The new key
reissues from the older file and revokes Goma too. HQ refuses, and `reissue --office` is run as advised. B is
then enrolled under a new name, as a row of the sheet would. Control: the new key does not revoke.
--twins: instead, the two keys enrol one office in two spellings, each with a key of its own.
"""

import sys

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    key, old, new = net.init_office("seized"), ("--dir", "delegate", "--office", "HQ"), ("--dir", "new-delegate")
    if twins := "--twins" in sys.argv:
        net.cli("delegate", "enrol", *old, "N'Djamena", "--key", key)
    else:
        net.cli("delegate", "succeed", *old, "Goma", "--key", key)
        net.cli("delegate", "revoke", *old, "Goma")
    net.rotate("change.roster")
    net.cli("delegate", "reissue", *new)
    if twins:
        net.cli("delegate", "enrol", *new, "N'Djamena" if CONTROL else "Ndjamena", "--key", net.init_office("second"))
    elif not CONTROL:
        net.revoke_unpublished(*new, "Goma")
    net.cli("delegate", "reissue", *new, "--office", "HQ", show=True)
    if twins:
        return " ".join(net.json("roster", "show", "HQ")["warnings"])
    net.cli("delegate", "enrol", *new, "--office", "HQ", "Goma Nord", "--key", key, must=False, show=True)
    net.cli("roster", "update", "--dir", "seized", "new-delegate", show=True)
    net.start("seized")
    net.cli("send", "--dir", "HQ", "--to-all", given=b"secret", must=False)
    if within(lambda: net.recv("seized") == b"secret", 15, 0.5):
        return "a key whose revocation was published is enrolled again, and reads new mail"


run(test)
