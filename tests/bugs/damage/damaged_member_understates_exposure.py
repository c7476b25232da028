"""A message's `exposure` counts all its sharings. A member's page of ledgers goes bad while it runs. Until it has
copied its database afresh, it must give the whole answer or send the client on.

--control: no page goes bad.
"""

from rig.disks import root_page, zero_database
from rig.group import Group
from rig.verdict import CONTROL, run, within


def test():
    net = Group()
    field, member = net.offices[1], net.members[2]
    net.healthy()
    id = member.insist(field, b"note")
    member.await_state(id, "delivered")
    member.stop()
    at = root_page(member, "ledgers")
    member.launch()
    net.healthy()
    answers, snapshots = [], member.said("taking a snapshot")
    CONTROL or zero_database(member, at, 512)

    def has_ended():
        answers.append(member.message(id))
        return CONTROL or member.said("taking a snapshot") > snapshots

    within(has_ended, 30)
    if any("state" in it and not it["exposure"].get("sharings") for it in answers):
        return "a member with a bad page leaves the sharings out of a message's exposure"


run(test)
