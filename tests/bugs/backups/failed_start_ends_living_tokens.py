"""docs/operations.md: a whole folder that was copied at one moment keeps its tokens' secrets. After such a move the
office's own token is changed to one that is too short, so a start fails. The operator corrects that.

--control: there is no such start.
"""

import os
import shutil

from rig.disks import copy_folder
from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    net.ready()
    office = net.offices[0]
    staff = office.scoped("amina", "--can", "send,read")
    office.stop()
    old = shutil.move(office.dir, net.home / "old")
    copy_folder(old, office.dir)
    if not CONTROL:
        (office.dir / "token").write_text("short")
        need(office.launch().wait(120) and office.said("must hold one token"), "the start does not fail")
    (office.dir / "token").write_text(os.urandom(32).hex())
    office.start()
    if (status := staff.call("GET", "/v1/inbox")[0]) != 200:
        return f"a living token gets {status}"


run(test)
