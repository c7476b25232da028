"""An office is restored on a new machine from its backup and the four files that docs/operations.md says to keep. Its
first start erases for good each scoped token's drafts that were last saved over 30 days ago, though no token was
revoked.

The token is resumed after that start. --control: before it.
"""

import shutil
import time

from rig.clocks import faketime
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run

DRAFT = "a" * 32


def test():
    net = Network(offices=2)
    office, other = net.offices
    staff = office.scoped("staff", "--can", "send,read")
    office.stop()
    office.start(**faketime(FAKETIME="-31d"))
    staff.draft(other, DRAFT, "the yearly report")
    office.stop()
    office.start()
    time.sleep(2)

    def has_draft():
        return b"yearly report" in staff.call("GET", f"/v1/mail/{DRAFT}")[1]

    need(has_draft(), "the draft is gone before the backup")
    must("backup", "--dir", office.dir, "--out", net.home / "backup")
    office.stop()
    old = office.dir.rename(net.home / "old")
    office.dir.mkdir(0o700)
    for name in ("identity.key", "settings.toml", "token", "roster"):
        shutil.copy(old / name, office.dir)
    must("restore", "--dir", office.dir, net.home / "backup")
    if CONTROL:
        must("token", "resume", "--dir", office.dir, "staff")
    office.start()
    time.sleep(2)
    must("token", "resume", "--dir", office.dir, "staff")
    need(staff.call("GET", "/v1/token")[0] == 200, "the token does not work")
    if not has_draft():
        return f"the token works again, and its draft is gone: {staff.call('GET', f'/v1/mail/{DRAFT}')}"


run(test)
