"""The saved files are copied with `revocations`. The office grows, revokes a token, and shrinks to one member. After
that `data` is copied. The disk is lost, and both copies are put back. The token must get 401.

--control: the office never grows.
"""

import shutil

from rig.group import Group
from rig.mail import deliver
from rig.program import must
from rig.verdict import CONTROL, need, run, until


def test():
    net = Group(members=1)
    hub, field = net.offices
    net.ready()
    thief, safe = hub.scoped("laptop", "--can", "send,read"), net.home / "safe"
    safe.mkdir(0o700)
    for pattern in "identity.key", "settings.toml", "roster", "token":
        for path in hub.dir.glob(pattern):
            shutil.copy(path, safe)
    shutil.copytree(hub.dir / "revocations", safe / "revocations")
    if not CONTROL:
        net.add()
        net.healthy(spare=0)
    must("token", "revoke", "--dir", hub.dir, "laptop")
    need(thief.call("GET", "/v1/inbox")[0] == 401, "the token is not revoked")
    if not CONTROL:
        must("member", "remove", "2", "--dir", hub.dir)
        del net.members[1:]
        until(lambda: "has_company = false" in (hub.dir / "member.toml").read_text(), 60, "it is not alone")
    field.greet(hub)
    hub.stop()
    shutil.copytree(hub.data, safe / "data")
    shutil.rmtree(hub.dir)
    shutil.copytree(safe, hub.dir)
    net.start()
    status, body = thief.call("GET", "/v1/inbox/" + deliver(field, hub, b"sent after the revocation"))
    if status != 401:
        return f"the revoked token reads {body}"
    if "laptop" in hub.tokens():
        return "the revoked token is only suspended, and could be resumed"


run(test)
