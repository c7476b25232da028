"""One bit flips in the row of an idempotency key at a plain office, which then grows to three. One member crashes, and
the send is repeated with `Recipient-Id`. It may fail, but other mail must go on. --control: no bit flips.
"""

from rig.disks import database_alone
from rig.group import Group
from rig.verdict import CONTROL, need, run, say, until, within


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
    net.members[2].kill()
    until(is_accepted, 30, "two did not go on")
    until(
        lambda: [it["serving"] for it in one.get("/v1/status")["group"]["members"]][2:] == [False],
        30,
        "it is not missed",
    )
    say("the repeat:", send())
    if not within(is_accepted, 40, 1):
        say(one.cli("member list").out)
        return "the office, which said that one member can fail, accepts nothing: " + one.last_words()


run(test)
