"""One bit flips in the row of an idempotency key at a plain office, which then grows to three. One member freezes, and
the send is repeated at once with `Recipient-Id`. Other mail must go on. --control: no bit flips.
"""

import signal

from rig.disks import database_alone
from rig.group import Group
from rig.verdict import CONTROL, need, run, say, within


def test():
    net = Group(members=1)
    one, away = net.offices
    away.stop()

    def send():
        return one.send_unchecked(away, b"old", timeout=8)

    def is_accepted():
        return one.call("POST", f"/v1/messages?to={away}", b"other", timeout=5)[0] == 202

    need(send()[0] == 202, "no send")
    one.stop()
    with database_alone(one.data / "store.db") as db, db:
        ((row,),) = db.execute("SELECT row FROM keys")
        db.execute("UPDATE keys SET row = ?", [row[:-1] + bytes([row[-1] ^ (not CONTROL)])])
    one.start()
    net.add(), net.add()
    net.healthy()
    net.members[2].signal(signal.SIGSTOP)
    say("the repeat:", send())
    if not within(is_accepted, 20, 1):
        return "the office, which said that one member can fail, accepts nothing: " + one.last_words()


run(test)
