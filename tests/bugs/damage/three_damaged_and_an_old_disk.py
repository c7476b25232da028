"""All three members have met damage. A later send meets more at two of them, while the third answers but cannot sync.
One of the two then goes back to a snapshot. Triggers stand for the damage. --control: the third has met none.
"""

import json
from signal import SIGCONT, SIGSTOP

from rig.disks import change_database, fit_switches, roll_back, snapshot, switch
from rig.group import Group
from rig.verdict import CONTROL, run, until, within

FAULT = "CREATE TRIGGER fault BEFORE INSERT ON keys WHEN NEW.ord {} BEGIN SELECT RAISE(ABORT, 'planted'); END"


def test():
    net = Group()
    (old, bad, third), away = net.members, net.offices[1]
    path = f"/v1/messages?to={away}"
    for machine in net.machines():
        machine.stop()
    for member in old, bad:
        change_database(member, FAULT.format("> 1" if CONTROL else ">= 0"))
    change_database(third, FAULT.format("< 0" if CONTROL else "<= 1"))
    fit_switches(third)
    for member in net.members:
        member.launch()
    net.healthy()
    until(lambda: bad.send_unchecked(away, b"met by all")[0] == (202 if CONTROL else 500), 60, "no answer")
    for _ in range(2):
        until(lambda: bad.call("POST", path, b"note")[0] == 202, 60, "they did not go on")
    net.healthy()
    old.signal(SIGSTOP)
    copy = snapshot(old)
    old.signal(SIGCONT)
    net.healthy()
    switch(third, "stall_sync")
    bad.send_unchecked(away, b"to be refused")
    answer = within(lambda: (it := bad.call("POST", path, b"pay Ann"))[0] == 202 and it[1], 10, 1)
    for member in third, old:
        member.kill()
    switch(third, "stall_sync", False)
    roll_back(old, copy)
    change_database(old, "DROP TRIGGER fault")
    for member in third, old:
        member.launch()
    if not answer:
        return None
    id = json.loads(answer)["id"]
    size = within(lambda: third.message(id).get("bytes"), 60)
    if size != len(b"pay Ann"):
        return f"an accepted message's id now names another, or nothing: its size reads {size}"


run(test)
