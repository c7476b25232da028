"""One member has a bad page in the index of its history. It must find that, and copy its database afresh (P102).

--control: the page is of `history`, which it checks.
"""

import os
import time

from rig.disks import root_page, zero_database
from rig.group import Group
from rig.verdict import CONTROL, need, run, within


def test():
    net = Group()
    (first, _, bad), other = net.members, net.offices[1]
    net.healthy()
    ids = [first.insist(other, os.urandom(100)) for _ in range(300)]
    need(len(other.take(300, 60)) == 300, "the mail did not arrive")
    bad.await_collected(ids)
    time.sleep(3)
    bad.stop()
    zero_database(bad, root_page(bad, "history" if CONTROL else "history_index"), 1024)
    bad.start()
    if not within(lambda: bad.state(ids[3]), 120, 1):
        return f"after two minutes the member still gives {bad.call('GET', f'/v1/messages/{ids[3]}')[0]} for old mail"


run(test)
