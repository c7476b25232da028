"""One send meets a damaged row at two of three members, while the third is paused. A trigger stands for the damage.
Whatever the two answer must still hold once one of them has gone back to a snapshot from before its damage.
--control: no damage.
"""

import json
from signal import SIGCONT, SIGSTOP

from rig.disks import change_database, roll_back, snapshot
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, need, run, until, within


def change(member, sql):
    change_database(member, "SELECT 1" if CONTROL else sql)


def test():
    net = Group()
    (old, bad, sound), away = net.members, net.offices[1]
    path = f"/v1/messages?to={away}"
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
    until(lambda: bad.call("POST", path, b"first")[0] == 202, 60, "two did not go on")
    refused = bad.send_unchecked(away, b"refused")[0] == 500
    need(CONTROL or refused or within(lambda: bad.said("planted"), 30), "the send met no damage")
    answer = within(lambda: (it := bad.call("POST", path, b"pay Ann"))[0] == 202 and it[1], 10, 1)
    sent = {json.loads(answer)["id"]: digest(b"pay Ann")} if answer else {}
    old.kill()
    roll_back(old, copy)
    change(old, "DROP TRIGGER fault")
    sound.signal(SIGCONT)
    old.launch()
    until(lambda: all(member.serves() for member in net.members), 120, "the members do not serve")
    sent[bad.insist(away, b"pay Bob")] = digest(b"pay Bob")
    if wrong := net.deliver(away, sent, 30):
        return f"an accepted message's id now names another, or nothing: {wrong}"


run(test)
