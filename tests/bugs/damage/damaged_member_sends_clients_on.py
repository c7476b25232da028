"""One member's page of history goes bad while it runs. Until it has copied another's database it must answer 503, on
which clients try the next member, and never `corrupt`. --control: no page goes bad.
"""

import time

from rig.disks import root_page, zero_database
from rig.group import Group
from rig.verdict import CONTROL, need, run, until


def test():
    net = Group()
    first, field = net.offices
    ids = first.batch(field, [({}, b"x")] * 300)
    need(len(field.take(300, 120)) == 300, "not delivered")
    first.await_collected(ids)
    time.sleep(1)
    first.stop()
    at = root_page(first, "history")
    first.start()
    net.healthy()
    if not CONTROL:
        zero_database(first, at, 512)
    statuses = []

    def is_answered():
        statuses.append(first.call("GET", f"/v1/messages/{ids[0]}")[0])
        return statuses[-1] == 200

    until(is_answered, 90, "the member never answers again", 0.02)
    need(CONTROL or statuses[0] != 200, "the read did not meet the page")
    if 500 in statuses or 404 in statuses:
        return f"a member answers {set(statuses)}, though two others have the message"


run(test)
