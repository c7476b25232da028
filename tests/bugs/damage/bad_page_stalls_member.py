"""One member has a bad page that a keyed send reaches. It must copy its database afresh, and serve again (P102).

--control: no keyed send comes before its own check has found the page.
"""

from rig.disks import root_page, zero_database
from rig.group import Group
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group()
    (a, _, bad), other = net.members, net.offices[1]
    net.ready()
    a.await_state(a.insist(other, b"first"), "delivered")
    until(lambda: bad.get("/v1/messages").get("messages"), 10, "not applied")
    bad.stop()
    zero_database(bad, root_page(bad, "keys_by_prefix"), 1024)
    bad.start()
    if CONTROL:
        within(lambda: bad.said("copies it afresh"), 60, 1)
    id = a.insist(other, b"second")
    if not within(lambda: bad.state(id), 90, 1):
        return f"the member does not repair itself: {bad.last_words()}"


run(test)
