"""One member has lost a page of its inbox, and its operator gives that mail up, though the other two are sound. It must
come back with the mail. --control: nobody repairs it.
"""

from rig.disks import lose_parity, root_page, zero_database
from rig.group import Group
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Group()
    bad, other = net.offices
    net.ready()
    id = other.insist(bad, b"note")
    until(bad.inbox, 60, "the mail did not arrive")
    net.healthy()
    bad.stop()
    lose_parity(bad)
    zero_database(bad, root_page(bad, "inbox"), 1024)
    need(CONTROL or "1 received" in bad.cli("repair", "--lose-mail").out, "the repair gave nothing up")
    bad.launch()
    if not within(lambda: all(it.call("GET", f"/v1/inbox/{id}") == (200, b"note") for it in net.members), 60):
        return f"a repair of one member has cost mail that the others had: {bad.last_words()}"
    net.healthy()


run(test)
