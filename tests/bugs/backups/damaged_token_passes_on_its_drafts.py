"""Under 0.7 a token is revoked while its file is damaged. An older `data` is put back, and upgraded. The next token
of that name must not get its drafts.
"""

import shutil

from rig.disks import snapshot
from rig.mail import draft, items
from rig.network import Network
from rig.program import must, release
from rig.verdict import run

LINK = "desk", "--can", "send,read"


def test():
    net = Network(2, 48, program=(old := release("0.7")))
    net.ready()
    office, other = net.offices
    first = office.scoped(*LINK, program=old)
    draft(first, [other], "A complaint about my successor.")
    net.down()
    copy = snapshot(office)
    (office.dir / "token-desk.toml").write_text("damaged")
    must("token", "revoke", "--dir", office.dir, "desk", program=old)
    shutil.rmtree(office.data)
    copy.rename(office.data)
    net.start()
    if first.call("GET", "/v1/inbox")[0] != 401:
        return "the revoked token works"
    if (made := office.cli("token create", *LINK)).returncode:
        must("token", "revoke", "--dir", office.dir, "desk")
    first.token = office.scoped(*LINK).token if made.returncode else made.out
    if items(first, "drafts"):
        return "a new token has the drafts of one that was revoked"


run(test)
