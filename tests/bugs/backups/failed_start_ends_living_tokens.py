"""docs/operations.md: after a move to another disk, a token that is resumed keeps its secret. Before the first start
the office's own token is changed to one that is too short, so a start fails. The operator corrects that.

--control: there is no such start.
"""

import os
import shutil

from rig.disks import copy_folder
from rig.network import Network
from rig.program import must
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
    must("token", "resume", "--dir", office.dir, "amina")
    if (status := staff.call("GET", "/v1/inbox")[0]) != 200:
        return f"a living token gets {status}"


run(test)
