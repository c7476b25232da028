"""An office with mail from two days ago grows to three members. Each in turn then loses its disk, and one its page of
history. Each must serve before it has that mail, answer nothing wrongly meanwhile, and end with all of it.

--control: no disk is lost or damaged.
"""

import os

from rig.disks import root_page, zero_database
from rig.group import Group
from rig.uptime import ahead
from rig.verdict import CONTROL, need, run, until

FETCHES, HAS_ALL = "copies the older history meanwhile", "now has all of the history"


def test():
    net = Group(members=1)
    first, field = net.offices
    flag = net.home / "ahead"
    first.stop()
    first.start(**ahead(flag, 48))
    net.ready()
    old = first.batch(field, [({"Idempotency-Key": f"old{n}"}, b"x") for n in range(700)])
    need(len(field.take(700, 120)) == 700, "not delivered")
    first.await_collected(old)
    flag.touch()
    recent = first.insist(field, b"recent")
    until(lambda: first.get("/v1/messages?key=old699").get("messages") == [], 60, "its keys do not expire")
    first.restart()
    paths = [f"/v1/messages/{id}" for id in old[::100]] + ["/v1/messages?limit=700"]
    right = [first.call("GET", path)[:2] for path in paths]
    need({status for status, _ in right} == {200}, "the old mail is gone")
    wrong = []

    def answers_all(member):
        answers = [member.call("GET", path)[:2] for path in paths]
        for it, due in zip(answers, right, strict=True):
            if it != due and it[0] in (200, 404, 500):
                at = len(os.path.commonprefix([it[1], due[1]]))
                near = slice(max(at - 100, 0), at + 100)
                wrong.append(f"{member.dir.name} answers {it[0]}, from byte {at}: {it[1][near]}, not {due[1][near]}")
        return wrong or answers == right

    def settle(member):
        until(lambda: answers_all(member), 90, "a member never gets the history", 0.01)
        net.healthy()

    for member in [net.add(), net.add()]:
        settle(member)
    for member in [] if CONTROL else net.members:
        member.wipe()
        settle(member)
    if not CONTROL:
        first.stop()
        at = root_page(first, "history")
        first.start()
        net.healthy()
        zero_database(first, at, 512)
        settle(first)
        until(lambda: not (first.data / "former").exists(), 30, "its former database stays")
    if wrong:
        return wrong[0]
    if not all(member.said(FETCHES) for member in net.members[1:]):
        return "a member served only once it had all of the history"
    until(lambda: all(member.said(HAS_ALL) for member in net.members[1:]), 30, "none says that it has ended")
    if any(member.insist(field, b"recent") != recent for member in net.members):
        return "a repeat was sent again"


run(test)
