"""A member's page of tokens goes bad while it runs. Until it has copied its database afresh it must answer a scoped
token with 503, on which clients try the next member, and not with 500.

--control: no page goes bad.
"""

from rig.disks import root_page, zero_database
from rig.group import Group
from rig.verdict import CONTROL, run, within


def test():
    net = Group()
    member = net.members[2]
    net.healthy()
    program = member.scoped("program", "--can", "read")
    member.stop()
    at = root_page(member, "documents")
    member.launch()
    net.healthy()
    statuses, snapshots = set(), member.said("taking a snapshot")
    CONTROL or zero_database(member, at, 512)

    def has_ended():
        statuses.add(program.call("GET", "/v1/inbox")[0])
        return CONTROL or member.said("taking a snapshot") > snapshots

    within(has_ended, 30)
    if statuses & {401, 500}:
        return f"a member answers {sorted(statuses)}, though two others have the token"


run(test)
