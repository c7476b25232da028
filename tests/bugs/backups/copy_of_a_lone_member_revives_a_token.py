"""An office has shrunk to one member. `data` is copied, and a token is revoked. The copy is put back with no
`revocations` beside it, and no relay is in reach. The token must get 401.

--control: the copy is taken after the revocation.
"""

import shutil

from rig.group import Group
from rig.program import must
from rig.verdict import CONTROL, run, until


def test():
    net = Group()
    hub = net.offices[0]
    net.healthy()
    for number in "32":
        must("member", "remove", number, "--dir", hub.dir)
    thief = hub.scoped("laptop", "--can", "read")
    for step in ["revoke", "copy"] if CONTROL else ["copy", "revoke"]:
        if step == "revoke":
            must("token", "revoke", "--dir", hub.dir, "laptop")
        else:
            hub.stop()
            shutil.copytree(hub.data, net.home / "copy")
            hub.start()
    hub.stop()
    for relay in net.relays:
        relay.kill()
    shutil.rmtree(hub.data)
    for path in [*hub.dir.glob("token-*"), *hub.dir.glob("revocations/*")]:
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    shutil.copytree(net.home / "copy", hub.data)
    hub.start()
    if until(lambda: (status := thief.call("GET", "/v1/inbox")[0]) in (200, 401) and status, 60, "no answer") == 200:
        return "the revoked token lists the inbox"


run(test)
