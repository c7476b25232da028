"""A revocation holds while either `data` or the rest of the folder has it.

`data` has a disk of its own. A token is revoked, and then the system's disk goes back to an earlier snapshot, as after
a bad update. Hard links stand for that, since they keep the inodes. --control: its files come back as copies.
"""

import os
import shutil

from rig.mail import deliver
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    a, b = net.offices
    net.ready()
    thief, snapshot = b.scoped("laptop", "--can", "send,read"), net.home / "snapshot"
    others = shutil.ignore_patterns("data", "api.sock")
    shutil.copytree(b.dir, snapshot, ignore=others, copy_function=shutil.copy if CONTROL else os.link)
    must("token", "revoke", "--dir", b.dir, "laptop")
    need(thief.call("GET", "/v1/inbox")[0] == 401, "the token is not revoked")
    b.stop()
    b.data.rename(snapshot / "data")
    shutil.rmtree(b.dir)
    snapshot.rename(b.dir)
    net.start()
    status, body = thief.call("GET", "/v1/inbox/" + deliver(a, b, b"sent after the revocation"))
    if status != 401:
        return f"the revoked token reads {body}"


run(test)
