"""Members that serve without the old history."""

import shutil
from signal import SIGCONT, SIGSTOP

from .group import Group
from .uptime import ahead
from .verdict import CONTROL, need, say, until, within


def two_lack_history(send_oldest=lambda *_: None):
    """Three members, and the ids of mail from two days ago. The first is dead, with its disk sound. The others serve,
    and unless this is a control they had fresh databases just before, so that only the first has that mail's history.
    """
    net = Group(members=1)
    first, field = net.offices
    flag = net.home / "ahead"
    first.stop()
    first.start(**ahead(flag, 48))
    net.ready()
    send_oldest(first, field)
    old = first.batch(field, [({"Idempotency-Key": f"old{n}"}, b"x") for n in range(300)])
    need(len(field.take(300, 120)) == 300, "not delivered")
    first.await_collected(old)
    flag.touch()
    first.insist(field, b"recent")
    until(lambda: first.get("/v1/messages?key=old299").get("messages") == [], 60, "its keys do not expire")
    first.restart()
    others = [net.add(), net.add()]
    for _ in range(40):
        net.healthy()
        if not CONTROL:
            pause_on_fresh_databases(others)
        first.kill()
        for member in others:
            member.signal(SIGCONT)
        for member in others:
            until(lambda at=member: at.call("POST", f"/v1/messages?to={field}", b"x")[0] == 202, 90, "no send")
        if CONTROL or all(b"still copying" in it.call("GET", f"/v1/messages/{old[0]}")[1] for it in others):
            return net, old
        say("one has copied the history already")
        first.launch()
    return need(False, "they always copied the history in time")


def pause_on_fresh_databases(members):
    for member in members:
        member.kill()
        (member.data / "bodies").rename(member.dir / "bodies")
        shutil.rmtree(member.data)
        member.data.mkdir(0o700)
        (member.dir / "bodies").rename(member.data / "bodies")
    for member in members:
        member.launch()
    early = until(lambda: next((it for it in members if it.serves()), None), 90, "neither serves", 0.005)
    (late,) = set(members) - {early}
    # Each fetches the history within a second of serving. The later may yet have to hear from the earlier, though.
    early.signal(SIGSTOP)
    if not within(late.serves, 3, 0.005):
        early.signal(SIGCONT)
        until(late.serves, 90, "one does not serve", 0.005)
