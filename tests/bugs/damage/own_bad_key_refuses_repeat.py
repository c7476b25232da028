"""Five members. One bit flips in the row of an idempotency key at one of them alone, and another is down. The send is
repeated there with `Recipient-Id`, and after a 503 at the next member. It must get its id. --control: none is down.
"""

import json

from rig.disks import database_alone
from rig.group import Group
from rig.verdict import CONTROL, need, run, say, until


def test():
    net = Group(members=5)
    one, away = net.offices
    away.stop()
    net.healthy()
    status, first = one.send_unchecked(away, b"old")
    need(status == 202, "no send")
    one.stop()
    with database_alone(one.data / "store.db") as db, db:
        ((row,),) = db.execute("SELECT row FROM keys")
        db.execute("UPDATE keys SET row = ?", [row[:-1] + bytes([row[-1] ^ 1])])
    one.start()
    if not CONTROL:
        net.members[4].kill()
        until(lambda: not one.get("/v1/status")["group"]["members"][4]["serving"], 30, "it is not missed")
    answers = []

    def is_answered():
        answers.append(net.members[len(answers) % 4].send_unchecked(away, b"old", timeout=8))
        return answers[-1][0] in (202, 500)

    until(is_answered, 40, "no answer")
    say(answers)
    status, answer = answers[-1]
    if status == 500:
        return f"the repeat of an accepted send gets {answer[:120]!r}, though three serving members are sound"
    need(json.loads(answer)["id"] == json.loads(first)["id"], "another id")


run(test)
