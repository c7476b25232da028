"""docs/members.md: "Any member answers any request. Idempotency keys, cursors, leases and scoped tokens hold at all of
them."

Trigger: a member with a slow disk is killed during `token revoke`, and is started again. The operator looks at `token
list` there to learn the outcome. A token that it does not list must work nowhere. --control: nobody is killed.
"""

from rig.disks import fit_switches, switch
from rig.group import Group
from rig.program import must, spawn
from rig.verdict import CONTROL, run, say, until


def test():
    net = Group()
    member, field = net.members[2], net.offices[1]
    net.ready()
    net.healthy()
    token = member.scoped("stolen-laptop", "--can", "send,read").token
    fit_switches(member)
    member.restart()
    net.healthy()
    switch(member, "slow_sync")
    revoking = spawn(member.command("token revoke", "stolen-laptop"))
    until(
        lambda: any(member.dir.glob("revocations/[0-9a-f]*")) or revoking.poll() is not None,
        60,
        "it does not begin",
        0.002,
    )
    if not CONTROL:
        member.kill()
    say("`token revoke` exits", revoking.wait(120))
    switch(member, "slow_sync", False)
    net.start()
    net.healthy()
    id = field.insist(member, b"sent after the revocation")
    field.await_state(id, "delivered")
    is_listed = "stolen-laptop" in must("token", "list", "--dir", member.dir)
    statuses = [it.call("GET", f"/v1/inbox/{id}", token=token)[0] for it in net.members]
    if not is_listed and 200 in statuses:
        return f"the token is not listed, and still reads new mail: the members give {statuses}"
    if len(set(statuses)) > 1:
        return f"the members give {statuses}"


run(test)
