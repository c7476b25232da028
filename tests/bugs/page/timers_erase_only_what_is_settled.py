"""Each timer of the staff page, with each kind of item, under wrong clocks and true absences. It must erase what is
due, and nothing else. --control: no wall clock is wrong.
"""

import os

from rig.mail import deliver, draft, items, send_draft
from rig.office import MIB, letter
from rig.page_timers import serve, serve_until, switch_off_for
from rig.program import must
from rig.times import DAY, HOUR, World
from rig.verdict import CONTROL, SetUpFailed, need, run, until


class Desk:
    """The laptop's items by name, each with the path that serves it for as long as it is kept."""

    def __init__(self, net):
        self.net, (self.laptop, self.hq, self.away), self.paths, self.ids = net, net.offices, {}, {}

    def add(self, name, id, path=None):
        self.ids[name], self.paths[name] = id, path or f"/v1/mail/{id}"
        return id

    def write(self, name, to, size=100):
        id = draft(self.laptop, [to], name, [os.urandom(size)])
        return self.add(name, id, f"/v1/mail/{id}/files/{self.laptop.get(f'/v1/mail/{id}')['files'][0]['id']}/0")

    def mark(self, name, **marks):
        return self.laptop.call("PATCH", "/v1/mail", {"ids": [self.ids[name]], **marks})

    def erased(self):
        return {name for name, path in self.paths.items() if self.laptop.call("GET", path)[0] == 404}

    def expect(self, when, *due):
        if due:
            serve_until(self.net, self.laptop, lambda: self.erased() >= set(due))
        serve(self.net, self.laptop, 10)
        if (erased := self.erased()) != set(due):
            return f"{when}, {sorted(erased)} are erased, and {sorted(due)} should be"
        for name in due:
            del self.paths[name]

    def fill(self):
        laptop, hq = self.laptop, self.hq
        self.write("draft", hq)
        for name in ("turned down unseen", "turned down and dismissed"):
            id = self.write(name, hq)
            send_draft(laptop, id)
            until(lambda: len(hq.inbox()) == 2, 60, "not delivered")
            hq.json("POST", "/v1/collect", {"ids": [it["id"] for it in hq.inbox()], "rejected": "no"})
            until(lambda id=id: laptop.get(f"/v1/mail/{id}")["level"] == 2, 60, "not turned down")
        self.mark("turned down and dismissed", read=True)
        send_draft(laptop, id := self.write("delivered", hq))
        until(lambda: laptop.get(f"/v1/mail/{id}")["deliveries"][0]["state"] == "delivered", 60, "not delivered")
        send_draft(laptop, self.write("waiting", self.away))
        laptop.send(self.away, os.urandom(8 * MIB))
        need(send_draft(laptop, self.write("not all sent", self.away, 13 * MIB))[0] == 507, "all of it was taken")
        for name in ("read", "removed", "put back late", "removed later"):
            self.add(name, id := deliver(hq, laptop, name.encode()), f"/v1/inbox/{id}")
        self.mark("read", read=True)
        for name in ("removed", "put back late"):
            self.mark(name, removed=True)


def save(office, id, count, files):
    version = {"editor": "e", "count": count}
    office.json("PUT", f"/v1/mail/{id}", {"letter": letter(files=files), "version": version, "based_on": None})


def drop_file(office, to):
    """Leaves a file out of its draft. Gives a test of whether another tab's version would still have it."""
    id = draft(office, [to], "with a file", [b"the survey"])
    files, counts = office.get(f"/v1/mail/{id}")["files"], iter(range(2, 100))
    save(office, id, next(counts), [])

    def is_stored():
        save(office, id, next(counts), files)
        is_whole = office.get(f"/v1/mail/{id}")["files"][0]["whole"]
        save(office, id, next(counts), [])
        return is_whole

    return is_stored


def has_bytes_of(office, files):
    """A letter's own path ends with the letter. A new draft that names its file shows whether that is still stored."""
    save(office, id := os.urandom(16).hex(), 1, files)
    status = office.call("GET", f"/v1/mail/{id}/files/{files[0]['id']}/0")[0]
    need(status in (200, 404), f"asking for a file gives {status}")
    save(office, id, 2, [])
    return status == 200


def remove_letter_that_then_grows(laptop, hq):
    """On the wire only the end of a letter's id names it, so the recipient takes these two for one."""
    file, before = {"id": "f" * 32, "name": "empty", "type": None, "bytes": 0}, len(laptop.inbox())
    for number in (1, 2):
        words, id = letter(to=[laptop.name], text="grows", files=[file]), f"{number}{'0' * 31}"
        hq.json("PUT", f"/v1/mail/{id}", {"letter": words, "version": {"editor": "e", "count": 1}})
        send_draft(hq, id)
        until(lambda n=number: len(laptop.inbox()) == before + 2 * n, 60, "not delivered")
        if number == 1:
            laptop.json("PATCH", "/v1/mail", {"ids": [items(laptop, "inbox")[0]["id"]], "removed": True})
            first = laptop.inbox()[-1]["id"]
    return first


def is_free(office, to, id):
    try:
        office.draft(to, id, "another draft")
    except SetUpFailed:
        return False
    return True


def faults(net):
    desk = Desk(net)
    laptop, hq = desk.laptop, desk.hq
    desk.away.stop()
    laptop.stop()
    laptop.configure("outbox_mb = 64")
    laptop.start()
    laptop.greet(hq)
    desk.fill()
    desk.add("grown", id := remove_letter_that_then_grows(laptop, hq), f"/v1/inbox/{id}")
    staff = {name: laptop.scoped(name, "--can", "send,read") for name in "abc"}
    for name, person in staff.items():
        person.draft(hq, name * 32, "a private draft")
    for name in "ab":
        must("token", "revoke", "--dir", laptop.dir, name)
    (laptop.dir / "revocations" / "suspensions" / "1").touch()

    def has_draft(name):
        """Nobody opens a revoked token's draft, but its id stays taken. The third token is only suspended."""
        if name in "ab":
            return not is_free(laptop, hq, name * 32)
        must("token", "resume", "--dir", laptop.dir, name)
        return staff[name].call("GET", f"/v1/mail/{name * 32}")[0] == 200

    recent_file, old_file = drop_file(laptop, hq), drop_file(laptop, hq)
    switch_off_for(net, laptop, 0)
    serve(net, laptop, 3)
    yield not recent_file() and "a sweep erased a file that was left out minutes ago"
    for years in [] if CONTROL else [1, -17]:
        net.skew(laptop, years * 365 * DAY)
        switch_off_for(net, laptop, 0)
        yield desk.expect(f"with the clock {years} years out")
        net.skew(laptop, 0)
        yield desk.expect("with the clock set right")
    switch_off_for(net, laptop, 40 * 60)
    yield desk.expect("after 40 minutes")

    switch_off_for(net, laptop, 2 * HOUR)
    serve(net, laptop, 2)
    desk.mark("put back late", removed=False)
    yield desk.expect("after two hours", "removed")
    yield old_file() and "a file that no letter uses is kept"
    desk.mark("removed later", removed=True)
    serve(net, laptop, 40)
    yield desk.expect("after running for 50 minutes")
    yield desk.expect("after running for an hour", "removed later")

    switch_off_for(net, laptop, 29 * DAY)
    yield desk.expect("after 29 days")
    yield not has_draft("a") and "a draft is erased 29 days after its token went"
    sent_files = laptop.get(f"/v1/mail/{desk.ids['delivered']}")["files"]
    yield not has_bytes_of(laptop, sent_files) and "a sent copy's file is gone after 29 days"
    switch_off_for(net, laptop, 2 * DAY)
    yield desk.expect("after 31 days", "delivered", "turned down and dismissed")
    yield has_bytes_of(laptop, sent_files) and "an expired copy's file is still stored"
    yield has_draft("b") and "a draft is kept 31 days after its token went"
    yield not has_draft("c") and "a token's draft is erased"
    yield laptop.get(f"/v1/mail/{desk.ids['read']}")["unread"] and "a read mark is gone"

    desk.away.start()
    waiting = f"/v1/mail/{desk.ids['waiting']}"
    until(lambda: (laptop.get(waiting) or {}).get("level", 2) == 2, 60, "the waiting letter has not failed")
    for name in ("waiting", "not all sent"):
        desk.mark(name, read=True)
    switch_off_for(net, laptop, 0)
    yield desk.expect("once the warnings are dismissed")
    switch_off_for(net, laptop, 31 * DAY)
    yield desk.expect("31 days after that", "waiting")


def test():
    return "; ".join(filter(None, faults(World(offices=3))))


run(test)
