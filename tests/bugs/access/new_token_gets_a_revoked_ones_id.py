"""`token create`: a new token "works at once". `member list` advises a lone member that has lost its `data` to "delete
member.toml to start empty".

Trigger: a token is made before an office grows, and is revoked after. The office shrinks, loses its `data` and follows
that advice. A new token of that name must work. --control: the first token is made after the office has grown.
"""

import shutil

from rig.group import Group
from rig.program import must
from rig.verdict import CONTROL, run


def test():
    net = Group(members=1)
    hub = net.offices[0]
    net.ready()
    if not CONTROL:
        hub.scoped("desk", "--can", "read")
    net.add()
    net.healthy(spare=0)
    if CONTROL:
        hub.scoped("desk", "--can", "read")
    must("token", "revoke", "--dir", hub.dir, "desk")
    must("member", "remove", "2", "--dir", hub.dir)
    hub.stop()
    shutil.rmtree(hub.data)
    (hub.dir / "member.toml").unlink()
    hub.start()
    if (status := hub.scoped("desk", "--can", "read").call("GET", "/v1/inbox")[0]) != 200:
        return f"a new token of an old name gets {status}"


run(test)
