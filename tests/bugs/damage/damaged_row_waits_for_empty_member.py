"""A send meets damage at two members while the third is down, which stops the office. A trigger stands for the damage.
The third is then started on an empty disk, and other mail must go on. --control: it keeps its disk.
"""

import shutil

from rig.disks import change_database
from rig.group import Group
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group()
    (one, two, third), away = net.members, net.offices[1]
    away.stop()
    net.healthy()
    for member in net.members:
        member.signal(15)
    for member in net.members:
        member.stop()
    for member in one, two:
        change_database(member, "CREATE TRIGGER fault BEFORE INSERT ON keys BEGIN SELECT RAISE(ABORT, 'planted'); END")
    for member in net.members:
        member.launch()
    until(lambda: all(member.serves() for member in net.members), 40, "they do not serve")

    def is_accepted():
        return one.call("POST", f"/v1/messages?to={away}", b"other", timeout=5)[0] == 202

    third.kill()
    until(is_accepted, 30, "two did not go on")
    one.send_unchecked(away, b"keyed", timeout=8)
    until(lambda: one.said("planted"), 30, "the send met no damage")
    if not CONTROL:
        shutil.rmtree(third.data)
    third.launch()
    if not within(is_accepted, 60, 1):
        return f"all three members run, and the office accepts nothing: {one.last_words()}"


run(test)
