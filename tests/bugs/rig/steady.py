"""Paced mail between every two offices, with each message's wait on a clock that allows for a busy machine."""

import hashlib
import itertools
import json
import os
import threading
import time
from collections import namedtuple
from pathlib import Path

from .office import digest

PAUSE_S = 0.1
SIZES = [4000] * 8 + [0, 100] * 5 + [30_000, 200_000]
# Each priority keeps its own order, so a stream has one.
TERMS = ["", "&priority=urgent", "&deadline_s=3600", "&priority=bulk"]
Moment = namedtuple("Moment", "wall_s fair_s")


class FairClock:
    """Runs as much slower as the machine has more runnable threads than cores, so starved nodes are not blamed."""

    # However busy the machine is, a stall of a minute shows as one of 10 s.
    SLOWEST = 1 / 6

    def __init__(self):
        self.now = Moment(time.monotonic(), 0)
        threading.Thread(target=self.tick).start()

    def tick(self):
        while True:
            time.sleep(0.05)
            runnable = int(Path("/proc/loadavg").read_text().split()[3].split("/")[0])
            pace, wall_s = max(self.SLOWEST, os.cpu_count() / max(runnable, os.cpu_count())), time.monotonic()
            self.now = Moment(wall_s, self.now.fair_s + pace * (wall_s - self.now.wall_s))

    def since(self, then):
        return Moment(*(now - was for now, was in zip(self.now, then, strict=True)))


class Stream:
    def __init__(self, sender, to, terms):
        self.sender, self.to, self.terms, self.name = sender, to, terms, f"{sender}-to-{to}"
        # When each message was first offered, and the ids that each end has given.
        self.offered, self.accepted, self.read = [], [], []

    def body(self, number):
        name = f"{self.name} {number} ".encode()
        return name + hashlib.shake_128(name).digest(SIZES[number % len(SIZES)])


class Steady:
    """A wait runs from a message's first offer until it is read, so it takes in an office's own restart."""

    def __init__(self, offices, stall_s):
        self.clock, self.stall_s, self.is_sending = FairClock(), stall_s, True
        self.wrong, self.waits = [], []
        pairs = zip(itertools.permutations(offices, 2), itertools.cycle(TERMS))
        self.streams = {it.name: it for it in (Stream(*pair, terms) for pair, terms in pairs)}
        self.senders = [self.begin(self.send, stream) for stream in self.streams.values()]
        for office in offices:
            self.begin(self.take, office)

    def begin(self, work, subject):
        thread = threading.Thread(target=work, args=[subject])
        thread.start()
        return thread

    def insist(self, office, *request, **headers):
        for member in itertools.cycle(office.members):
            status, answer = member.call(*request, **headers)
            if 200 <= status < 300:
                return answer
            if status not in (0, 503):
                self.wrong.append(f"{office} answered {request[:2]} with {status} {answer[:200]!r}")
            time.sleep(0.05)

    def send(self, stream):
        path = f"/v1/messages?to={stream.to}&channel={stream.name}{stream.terms}"
        while self.is_sending:
            body = stream.body(len(stream.offered))
            stream.offered.append(self.clock.now)
            answer = self.insist(stream.sender, "POST", path, body, Idempotency_Key=digest(body))
            stream.accepted.append(json.loads(answer)["id"])
            time.sleep(PAUSE_S)

    def take(self, office):
        while True:
            rest, ids = self.insist(office, "GET", "/v1/inbox/bodies?limit=500&wait_s=1"), []
            while rest:
                line, _, rest = rest.partition(b"\n")
                entry = json.loads(line)
                body, rest, stream = rest[: entry["bytes"]], rest[entry["bytes"] :], self.streams[entry["channel"]]
                if body == stream.body(len(stream.read)) and stream.to is office:
                    self.waits.append((self.clock.since(stream.offered[len(stream.read)]), stream.name))
                    stream.read.append(entry["id"])
                else:
                    self.wrong.append(f"{office} read {body[:24]!r} in place of number {len(stream.read)}: {entry}")
                ids.append(entry["id"])
            if ids:
                self.insist(office, "POST", "/v1/collect", {"ids": ids})

    def trouble(self):
        """Words for a wrong answer, or for a stall that is over or still lasts."""
        unread = [(at, it.name) for it in self.streams.values() for at in it.offered[len(it.read) :][:1]]
        for wait, name in [(self.clock.since(at), name) for at, name in unread] + self.waits:
            if wait.fair_s >= self.stall_s:
                return f"{name} stalled for {wait.wall_s:.1f} s, of which {wait.fair_s:.1f} count"
        return next(iter(self.wrong), None)

    def trouble_until(self, condition):
        """Waits for a condition that can only stay false while mail stalls."""
        while not (words := self.trouble()) and not condition():
            time.sleep(0.1)
        return words

    def trouble_in_new_mail(self):
        """Sees every size of message through each stream."""
        goals = {it: len(it.offered) + len(SIZES) for it in self.streams.values()}
        return self.trouble_until(lambda: all(len(it.read) >= goal for it, goal in goals.items()))

    def summary(self):
        """Of the waits since the last summary."""
        waits, self.waits = self.waits, []
        wait, name = max(waits)
        return f"{len(waits)} read, and the longest wait was {wait.wall_s:.1f} s ({wait.fair_s:.1f} count), {name}"

    def finish(self):
        """Ends the sending. Words, unless all that was accepted has been read under its id."""
        self.is_sending = False
        for thread in self.senders:
            if words := self.trouble_until(lambda thread=thread: not thread.is_alive()):
                return words
        streams = self.streams.values()
        words = self.trouble_until(lambda: all(len(it.read) == len(it.accepted) for it in streams))
        return words or next((f"{it.name} was read under other ids" for it in streams if it.read != it.accepted), None)
