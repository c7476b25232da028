"""Mail of each kind at an office's members, and whether all of it is still there."""

import os
import time
from signal import SIGCONT, SIGSTOP

from .office import digest
from .verdict import need, until, within
from .zones import await_spread

DRAFT = "0" * 32


def split_for_a_paused_office(hub, field, is_earlier_release):
    """Their ids and bodies. Members of an earlier release have once split nothing, perhaps as the conversation moved.
    The recipient then runs again and takes the notes. This version gets no second try."""
    field.signal(SIGSTOP)
    # In one commit, since nothing more is split once the recipient is found silent.
    notes = [b"queued " + os.urandom(8).hex().encode() for _ in range(5)]
    ids = hub.batch(field, [({"Idempotency-Key": digest(body)}, body) for body in notes])
    if within(lambda: all(hub.message(id).get("exposure") for id in ids), 60):
        return dict(zip(ids, notes, strict=True))
    need(is_earlier_release, "the notes are not split")
    field.signal(SIGCONT)
    need(len(field.take(len(notes), 60)) == len(notes), "not delivered")
    until(lambda: hub.fates(ids) == {("collected", None): len(notes)}, 60, "not collected")


class Holdings:
    """Gives the first office collected mail, an inbox, a draft and keyed notes. The second office is then off."""

    def __init__(self, net, collected=140, is_earlier_release=False):
        self.net, (hub, field) = net, net.offices
        # A member that took the conversation later would never have heard the recipient, and split nothing for it.
        await_spread(net)
        bodies = [b"collected %d" % number for number in range(collected)]
        ids = hub.batch(field, [({"Idempotency-Key": digest(body)}, body) for body in bodies])
        need(len(field.take(collected, 120)) == collected, "not delivered")
        until(lambda: hub.fates(ids) == {("collected", None): collected}, 60, "not collected")
        self.received = {field.send(hub, body): body for body in (b"received %d" % number for number in range(3))}
        until(lambda: field.fates(self.received) == {("delivered", None): 3}, 60, "not received")
        hub.draft(field, DRAFT, "a draft")
        self.queued = until(lambda: split_for_a_paused_office(hub, field, is_earlier_release), 120, "nothing is split")
        field.kill()
        self.sent = dict(list(zip(ids, bodies, strict=True))[::9]) | self.queued

    def lacking_at(self, member):
        for id, body in self.sent.items():
            by_key = member.get(f"/v1/messages?key={digest(body)}").get("messages", [])
            if [it["id"] for it in by_key] != [id] or not member.message(id).get("exposure"):
                return f"{member.dir.name} lacks {body!r}: {member.call('GET', f'/v1/messages/{id}')}"
        for id, body in self.received.items():
            if (answer := member.call("GET", f"/v1/inbox/{id}")) != (200, body):
                return f"{member.dir.name} lacks {body!r}: {answer}"
        if b"a draft" not in member.call("GET", f"/v1/mail/{DRAFT}")[1]:
            return f"{member.dir.name} lacks the draft"

    def lacking(self, seconds=90):
        """Words, unless every member comes to serve, and to give all of it."""

        def now():
            if down := [it for it in self.net.members if not it.serves()]:
                return f"{down[0].dir.name} does not serve: {down[0].last_words()}"
            return next(filter(None, map(self.lacking_at, self.net.members)), None)

        end = time.monotonic() + seconds
        while (words := now()) and time.monotonic() < end:
            time.sleep(0.2)
        return words

    def undelivered(self):
        """Starts the second office. Words, unless the notes arrive."""
        within(lambda: all(member.can_send() for member in self.net.members), 60)
        missing = self.net.deliver(self.net.offices[1], {id: digest(body) for id, body in self.queued.items()}, 90)
        return missing and f"queued notes never arrive: {missing}"
