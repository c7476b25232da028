"""One of three members dies, and the other two run: `member replace` must not ask for `--lose-mail`. It is run at once
after the leader's death, after a follower's, and after another member's later crash and restart.
"""

import time

from rig.group import Group
from rig.verdict import run, until


def test():
    net = Group()
    net.ready()
    for role, restarts in (("leader", False), ("follower", False), ("leader", True)):
        rows = net.healthy()["members"]
        at = next(at for at, row in enumerate(rows) if (row["role"] == "leader") == (role == "leader"))
        id = net.members[0].insist("office-2", b"a note")
        net.members.pop(at).kill()
        if restarts:
            net.members[1].insist("office-2", b"without it")
            # Two that die within moments are a majority that is down.
            time.sleep(10)
            net.members[1].kill()
            net.members[1].launch()
        new = net.add(verb=("replace", str(rows[at]["id"])))
        until(lambda new=new, id=id: new.state(id), 90, "the new member lacks the note")


run(test)
