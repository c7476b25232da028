"""Two members have a flipped bit in the row of one idempotency key, and the third is down. A repeat of that send stops
the office. The third is then started on an empty disk, and other mail must go on. --control: it keeps its disk.
"""

import contextlib
import shutil
import sqlite3

from rig.group import Group
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net = Group()
    (one, two, third), away = net.members, net.offices[1]
    away.stop()
    net.healthy()
    need(one.send_unchecked(away, b"old")[0] == 202, "no send")
    for member in net.members:
        member.signal(15)
    for member in net.members:
        member.stop()
    for member in one, two:
        with contextlib.closing(sqlite3.connect(member.data / "store.db")) as db, db:
            ((row,),) = db.execute("SELECT row FROM keys")
            db.execute("UPDATE keys SET row = ?", [row[:-1] + bytes([row[-1] ^ 1])])
    for member in net.members:
        member.launch()
    until(lambda: all(member.serves() for member in net.members), 40, "they do not serve")

    def is_accepted():
        return one.call("POST", f"/v1/messages?to={away}", b"other", timeout=5)[0] == 202

    third.kill()
    until(is_accepted, 30, "two did not go on")
    say("the repeat:", one.send_unchecked(away, b"old", timeout=8))
    if not CONTROL:
        shutil.rmtree(third.data)
    third.launch()
    if not within(is_accepted, 60, 1):
        return f"all three members run, and the office accepts nothing: {one.last_words()}"


run(test)
