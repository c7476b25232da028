"""Mail in both directions through an office's members, and a check of what came of it."""

import hashlib
import itertools
import json
import threading
import time

from .office import digest
from .verdict import within

PATIENCE_S = 5
# Of one stream, so that a slow machine builds no backlog.
MOST_UNREAD = 200


def body_of(stream, number):
    name = f"{stream} {number} ".encode()
    return name + hashlib.shake_128(name).digest(4000)


class Load:
    """Each stream is a client with its own channel, which repeats a send at the next member until it is accepted."""

    def __init__(self, net, streams=4):
        self.members, self.other = net.members, net.offices[1]
        self.accepted, self.read, self.wrong, self.is_sending = {}, {}, [], True
        ways = {"out": (self.members, self.other), "in": ([self.other], net.offices[0])}
        # All that is in the inbox when an office starts is marked `redelivered`. This says which entries may be.
        self.may_be_marked = lambda entry: False
        self.senders = []
        for (way, (senders, to)), number in itertools.product(ways.items(), range(streams)):
            stream = f"{way}{number}"
            self.accepted[stream], self.read[stream] = [], []
            self.senders.append(self.begin(self.send, stream, senders, to, number))
        self.begin(self.take, self.members)
        self.begin(self.take, [self.other])

    def begin(self, work, *args):
        thread = threading.Thread(target=work, args=args)
        thread.start()
        return thread

    def send(self, stream, senders, to, first):
        turns, accepted = itertools.count(first), self.accepted[stream]
        while self.is_sending:
            if len(accepted) > len(self.read[stream]) + MOST_UNREAD:
                time.sleep(0.05)
                continue
            body, path = body_of(stream, len(accepted)), f"/v1/messages?to={to}&channel={stream}"
            answer = self.insist(senders, turns, "POST", path, body, Idempotency_Key=digest(body))
            accepted.append(json.loads(answer)["id"])

    def take(self, readers):
        turns = itertools.count()
        while True:
            rest, ids = self.insist(readers, turns, "GET", "/v1/inbox/bodies?limit=500&wait_s=1"), []
            while rest:
                line, _, rest = rest.partition(b"\n")
                entry = json.loads(line)
                body, rest, read = rest[: entry["bytes"]], rest[entry["bytes"] :], self.read[entry["channel"]]
                is_marked_wrongly = entry["redelivered"] and not self.may_be_marked(entry)
                if body != body_of(entry["channel"], len(read)) or is_marked_wrongly:
                    self.wrong.append(f"{body[:12]!r} came as number {len(read)}: {entry}")
                read.append(entry["id"])
                ids.append(entry["id"])
            if ids:
                self.insist(readers, turns, "POST", "/v1/collect", {"ids": ids})

    def insist(self, machines, turns, *request, **headers):
        while True:
            status, answer = machines[next(turns) % len(machines)].call(*request, timeout=PATIENCE_S, **headers)
            if 200 <= status < 300:
                return answer
            if status not in (0, 503):
                self.wrong.append(f"{request[:2]} gave {status} {answer[:200]!r}")
            time.sleep(0.02)

    def count(self):
        return sum(map(len, self.accepted.values()))

    def moves(self, seconds=60):
        """Whether every stream gets messages through that are accepted after this call."""
        goals = {stream: len(ids) + 5 for stream, ids in self.accepted.items()}
        return within(lambda: all(len(self.read[stream]) >= goal for stream, goal in goals.items()), seconds)

    def finish(self, seconds=120):
        """Ends the sending. Gives words unless all that was accepted is read once, whole and in order."""
        self.is_sending = False

        def is_all_read():
            return not any(thread.is_alive() for thread in self.senders) and self.read == self.accepted

        if within(lambda: self.wrong or is_all_read(), seconds):
            return self.wrong and f"{len(self.wrong)} wrong answers, and the first: {self.wrong[0]}"
        counts = {stream: (len(ids), len(self.read[stream])) for stream, ids in self.accepted.items()}
        return f"accepted and read differ: {counts}"
