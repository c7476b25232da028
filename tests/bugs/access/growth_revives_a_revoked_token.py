"""A token is revoked. The saved files and a copy of `data` are then put back into the same folder, and the token still
gets 401. Later the office gains a member. The token must get 401 there too.

--control: the office restarts once between the revocation and the restore.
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
    for pattern in "identity.key", "settings.toml", "token", "roster":
        for path in hub.dir.glob(pattern):
            shutil.copy(path, safe)
    must("token", "revoke", "--dir", hub.dir, "laptop")
    if CONTROL:
        hub.restart()
    hub.stop()
    shutil.copytree(hub.data, safe / "data")
    shutil.rmtree(hub.data)
    shutil.copytree(safe, hub.dir, dirs_exist_ok=True)
    net.start()
    path = "/v1/inbox/" + deliver(field, hub, b"sent after the revocation")
    need(thief.call("GET", path)[0] == 401, "the token is not revoked")

    second = net.add()
    net.healthy(spare=0)
    until(lambda: second.call("GET", path)[0] == 200, 60, "the new member gives no mail")
    status, body = second.call("GET", path, token=thief.token)
    if status != 401:
        return f"at the new member, the revoked token reads {body}. The first lists {hub.cli('token list').out!r}"
    if "laptop" in hub.tokens():
        return "the revoked token is only suspended, and could be resumed"


run(test)
