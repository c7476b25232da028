"""One member's reads fail for a while, and later its syncs. It must neither call its database damaged nor
exit, and must come back with all the mail (P125).

--control: nothing fails.
"""

import itertools
import os
import time

from rig.disks import faulty, fit_switches, switch
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, run


def test():
    net = Group()
    member, away = net.members[2], net.offices[1]
    away.stop()
    member.stop()
    fit_switches(member)
    member.start()
    net.healthy()
    switch(member, "fail_read", not CONTROL)
    time.sleep(14)  # It checks its database 10 s after its start.
    switch(member, "fail_read", False)
    if "database is damaged" in member.logged():
        return "a read error that passed made it copy its database afresh"

    flag, sent = net.home / "failing", {}
    # A sync follows each send within half a second.
    for file, turn in itertools.product(["redo", "store.db"], range(3)):
        if turn == 0:
            member.stop()
            member.start(**faulty(member.data, **{"while": flag, "only": f"sync {member.data}/{file}"}))
            net.healthy()
        body = os.urandom(1000)
        sent[member.insist(away, body)] = digest(body)
        if not CONTROL:
            flag.touch()
        time.sleep(2.2)
        flag.unlink(missing_ok=True)
        if member.is_dead():
            return f"a failed sync ended the member: {member.last_words()}"
        net.healthy()
    if lost := net.deliver(away, sent):
        return f"accepted mail did not arrive: {lost}"


run(test)
