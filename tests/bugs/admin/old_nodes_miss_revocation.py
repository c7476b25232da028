"""Three operators of five, HQ and the delegate are upgraded from 0.4.0. The delegate's key is rotated and reissued from
an up-to-date folder, without `--office`. Then Goma is revoked with `--office`: "Published". Nodes of 0.4.0 cannot read
that update, and go on confirming the old rules, so the seized office reads new mail.
Control: the reissue has `--office`.
"""

import time

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, need, run, say


def test():
    net = Mixed(release("0.4"))
    net.found(("north", "south", "east", "west", "centre"))
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Bunia", "Goma")
    net.upgrade(*net.relays["north"], *net.relays["south"], *net.relays["east"], "HQ", "delegate", "new-delegate")
    net.ready("HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster")
    net.cli("roster", "update", "--dir", "new-delegate", "HQ")
    net.cli(
        "delegate", "reissue", "--dir", "new-delegate", *["--office", "HQ"] * CONTROL, "--out", "new.roster", show=True
    )
    net.cli("roster", "update", "--dir", "HQ", "new.roster", show=True)
    done = net.cli("delegate", "revoke", "--dir", "new-delegate", "Goma", "--office", "HQ", show=True)
    need("Published through" in done.out, "the revocation was not published")
    time.sleep(75)
    say("not revoked at:", [it for it in ("Bunia", *net.all_relays()) if not net.office_in(it, "Goma")["revoked"]])
    net.arrives("Bunia", "Goma", 40)
    net.cli("roster", "show", "new.roster", must=False, show=True)
    net.cli("doctor", "--dir", "Bunia", must=False, show=True)
    if net.recv("Goma"):
        return '75 s after "Published", the seized office read new mail'


run(test)
