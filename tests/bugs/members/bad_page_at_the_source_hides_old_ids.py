"""docs/copies.md: until a member has the old history, an id that it does not find "Gets 503 `busy`", and afterwards
"Any member answers any request" (docs/members.md). docs/store.md: damage shows as `corrupt`.

Three members have 300 messages that settled two days ago. One bit flips in the leader's page of `runs`, and a fourth
member is added. Within 75 s every member must know those messages.

--control: no bit flips.
"""

import time
from collections import Counter

from rig.group import Group
from rig.replicas import flip_page, number
from rig.uptime import ahead
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net = Group(members=1)
    hub, field = net.offices
    flag = net.home / "ahead"
    hub.stop()
    hub.start(**ahead(flag, 48))
    net.ready()
    old = hub.batch(field, [({"Idempotency-Key": f"old{n}"}, b"x") for n in range(300)])
    need(len(field.take(300, 120)) == 300, "not delivered")
    hub.await_collected(old)
    flag.touch()
    hub.insist(field, b"recent")
    until(lambda: hub.get("/v1/messages?key=old299").get("messages") == [], 60, "its keys do not expire")
    hub.restart()
    net.add(), net.add()
    leader = next(row["id"] for row in net.healthy()["members"] if row["role"] == "leader")
    for _ in range(3):
        hub.insist(field, b"more %f" % time.time())
        time.sleep(1)
    if not CONTROL:
        flip_page(next(it for it in net.members if number(it) == leader), "runs")
    net.add()
    net.healthy()

    def answers():
        return [dict(Counter(member.call("GET", f"/v1/messages/{id}")[0] for id in old)) for member in net.members]

    if not within(lambda: all(it == {200: 300} for it in answers()), 75, 2):
        say("each lists", [len(member.get("/v1/messages").get("messages", [])) for member in net.members])
        return f"asked for 300 collected messages, the members answer {answers()}"


run(test)
