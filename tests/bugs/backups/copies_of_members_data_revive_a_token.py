"""docs/operations.md: "A copy of `data` also serves, if it was taken ... while the office was stopped."

Three members are stopped, and each one's `data` is copied. Later a token is revoked, and later still the copies are
put back. The token must get 401 at every member. --control: only the first member's copy is put back.
"""

import shutil

from rig.group import Group
from rig.mail import deliver
from rig.program import must
from rig.verdict import CONTROL, need, run


def test():
    net = Group()
    hub, field = net.offices
    net.ready()
    net.healthy()
    hub.greet(field)
    stolen = hub.scoped("laptop", "--can", "send,read").token

    def answers(path):
        return [member.call("GET", path, token=stolen)[0] for member in net.members]

    for member in net.members:
        member.stop()
    for member in net.members:
        shutil.copytree(member.data, net.home / member.dir.name)
    net.start()
    must("token", "revoke", "--dir", hub.dir, "laptop")
    need(answers("/v1/inbox") == [401] * 3, "the token is not revoked")
    for member in net.members:
        member.stop()
    for member in net.members[: 1 if CONTROL else 3]:
        shutil.rmtree(member.data)
        shutil.copytree(net.home / member.dir.name, member.data)
    net.start()
    if 200 in (got := answers("/v1/inbox/" + deliver(field, hub, b"sent after the revocation"))):
        return f"the revoked token reads new mail: the members answer {got}"
    if "laptop" in hub.tokens():
        return "the revoked token is only suspended, and could be resumed"


run(test)
