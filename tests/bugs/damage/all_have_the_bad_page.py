"""Every member has the same bad page, so none can be copied. It is of an index, so it must cost no mail.
--control: no bad page."""

from rig.disks import root_page, zero_database
from rig.group import Group
from rig.verdict import CONTROL, need, run, within


def test():
    net = Group(2)
    a, other = net.offices
    for member in net.members:
        member.stop()
    for member in [] if CONTROL else net.members:
        zero_database(member, root_page(member, "keys_by_prefix"), 1024)
    for member in net.members:
        member.launch()
    net.ready()
    a.send_unchecked(other, b"keyed")
    need(CONTROL or within(lambda: a.said("stops applying"), 30), "the send did not reach the page")
    if not within(lambda: a.call("POST", f"/v1/messages?to={other}", b"unkeyed")[0] == 202, 90, 1):
        return f"the office does not go on: {a.last_words()}"
    if [body for _, body in other.take(2, 60)] != [b"keyed", b"unkeyed"]:
        return "a message did not arrive"


run(test)
