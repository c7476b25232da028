# Expected to fail at times: an accepted message's id now names another
"""One send meets a damaged row at two of three members, while the third is paused. A trigger stands for the damage. The
two accept another send, and one of them then goes back to a snapshot from before its damage. --control: no damage.
"""

import contextlib
import json
import sqlite3
from signal import SIGCONT, SIGSTOP

from rig.disks import roll_back, snapshot
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, need, run, until


def change(member, sql):
    with contextlib.closing(sqlite3.connect(member.data / "store.db")) as db:
        db.execute("SELECT 1" if CONTROL else sql)


def test():
    net = Group()
    (old, bad, sound), away = net.members, net.offices[1]
    away.stop()
    for member in net.members:
        member.stop()
    for member in old, bad:
        change(member, "CREATE TRIGGER fault BEFORE INSERT ON keys BEGIN SELECT RAISE(ABORT, 'planted'); END")
    for member in net.members:
        member.launch()
    net.healthy()
    for member in sound, old:
        member.signal(SIGSTOP)
    copy = snapshot(old)
    old.signal(SIGCONT)
    status = until(lambda: (it := bad.send_unchecked(away, b"refused")[0]) in (202, 500) and it, 60, "no answer")
    need(CONTROL or status == 500, "the send met no damage")
    path = f"/v1/messages?to={away}"
    answer = until(lambda: (it := bad.call("POST", path, b"pay Ann"))[0] == 202 and it[1], 60, "two did not go on")
    old.kill()
    roll_back(old, copy)
    change(old, "DROP TRIGGER fault")
    sound.signal(SIGCONT)
    old.launch()
    until(lambda: all(member.serves() for member in net.members), 120, "the members do not serve")
    if wrong := net.deliver(away, {json.loads(answer)["id"]: digest(b"pay Ann")}, 30):
        return f"an accepted message's id now names another, or nothing: {wrong}"


run(test)
