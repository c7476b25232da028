"""Applications that use the offices' HTTP API, and note each request and answer."""

import hashlib
import json
import socket
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass, replace
from datetime import datetime
from http.client import HTTPConnection, HTTPException
from io import BytesIO
from random import Random
from threading import Event, Thread
from time import monotonic, sleep
from typing import Any, TypeVar
from urllib.parse import urlencode, urlsplit

from history import (
    CUT_SHORT,
    NO_ANSWER,
    NO_SERVICE,
    NOT_SENT,
    TIMED_OUT,
    UNIX_AT_ZERO,
    Audit,
    Cancel,
    Collect,
    Entry,
    History,
    Listing,
    Part,
    Read,
    Report,
    Send,
)
from processes import Node, Office

MAX_BODY = 8 << 20
ANSWER_S = 120
# A machine that loses power closes no connection. Without probes, that would pass for a request that hangs.
KEEPALIVE = [(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1), (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, ANSWER_S)]
KEEPALIVE += [(socket.IPPROTO_TCP, option, 1) for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL)]
BOUNDARY = "5d1c0e7a9b3f48c6a2e4d7f1b8093c5e"
CANARY = "plain-text-canary"  # In subjects and bodies, to be looked for on disks.
JOBS, FILES = "jobs", "files"  # The channels that workers and `recv` collect.
STREAM = "stream."  # Begins the channels of streams, which have readers of their own.
CLASHING = "other"  # Only for requests that reuse a key.
LAST = "-last-"  # In the keys of the messages that follow the last fault.
BULLETIN = "bulletin."

Outcome = tuple[float, float, str, int]
Draft = tuple[Part, bytes]
T = TypeVar("T")
STREAMS = {("default", "normal"): 6, ("default", "urgent"): 1, ("payroll", "normal"): 2, ("payroll", "bulk"): 1}
STREAMS |= {(JOBS, "normal"): 2, (JOBS, "urgent"): 1}


@dataclass
class Load:
    """Weights for the parts in a request, and for the bound on a part's size."""

    parts: dict[int, int]
    sizes: dict[int, int]


USUAL = Load({1: 80, 2: 10, 5: 8, 30: 2}, {0: 10, 64: 30, 8 << 10: 220, 400 << 10: 34, 2 << 20: 5, MAX_BODY: 1})
# Five parts of any size stay within the limit of a batch.
LARGE = Load({1: 80, 2: 12, 5: 8}, {0: 10, 64: 30, 8 << 10: 150, 400 << 10: 60, 2 << 20: 40, MAX_BODY: 10})


def call(
    office: Office | Node,
    method: str,
    path: str,
    body: bytes = b"",
    headers: dict[str, str] | None = None,
    hang_up_at: int | None = None,
    heard: dict[str, str] | None = None,
) -> tuple[Outcome, bytes]:
    """One request. With `hang_up_at`, it sends that many bytes of the body and waits for no answer.

    `heard` is given the answer's headers.
    """
    start, status, answer = monotonic(), NO_ANSWER, b""
    headers = {"Authorization": f"Bearer {office.token}", "Content-Length": str(len(body)), **(headers or {})}
    try:
        with closing(HTTPConnection(urlsplit(office.api).netloc, timeout=ANSWER_S)) as connection:
            connection.connect()
            for level, option, value in KEEPALIVE:
                connection.sock.setsockopt(level, option, value)
            connection.request(method, path, body[:hang_up_at], headers)
            if hang_up_at is None:
                response = connection.getresponse()
                answer, status = response.read(), response.status
                if heard is not None:
                    heard.update(response.getheaders())
            elif hang_up_at < len(body):
                status = CUT_SHORT
    except TimeoutError:
        status = TIMED_OUT
    except (OSError, HTTPException) as error:
        status = NOT_SENT if isinstance(error, ConnectionRefusedError) else NO_ANSWER
    if status in (*NO_SERVICE, 507) and hang_up_at is None:
        sleep(0.05)  # The office is down or full: do not spin.
    if status == 503 and method != "HEAD" and json.loads(answer)["error"] == "outcome_unknown":
        status = NO_ANSWER
    return (start, monotonic(), office.name, status), answer


def report_of(outcome: Outcome, message: dict[str, Any]) -> Report:
    shown = message["exposure"]
    exposure = shown and [shown[name] for name in ("z", "k", "worst_coalition")]
    # Until it has a sharing of its own, those figures are a parcel's, and only the cap binds them.
    if shown and shown.get("sealed") == sum(it["count"] for it in shown.get("sharings", [])):
        exposure = exposure if shown["worst_coalition"] > shown["z"] else None
    doubt = message.get("maybe_delivered", False)
    state, reason = message["state"], message["reason"]
    return Report(*outcome, message["id"], state, reason, doubt, exposure, to=message["to"], size=message["bytes"])


def entry_of(office: Office, row: dict[str, Any]) -> Entry:
    later: dict[str, Any] = {name: row[name] for name in row.keys() & {"channel", "priority", "subject", "attempts"}}
    for name in filter(row.get, ("sent_at", "received_at")):
        later[name] = datetime.fromisoformat(row[name]).timestamp() - UNIX_AT_ZERO
    later["alarm"] = bool(row.get("damaged") or row.get("sender_revoked"))
    name = row["filename"] or ""  # A damaged message has none.
    name += f"@{office.name}" * name.startswith(BULLETIN)
    return Entry(row["id"], row["from"], name, row["bytes"], row["content_type"], row["redelivered"], **later)


def is_ordinary(row: dict[str, Any]) -> bool:
    return not row.get("channel", "").startswith(STREAM)


def list_outbox(office: Office, query: str = "") -> list[Report] | None:
    outcome, answer = call(office, "GET", f"/v1/messages{query}")
    if outcome[3] != 200:
        return None
    return [report_of(outcome, message) for message in filter(is_ordinary, json.loads(answer)["messages"])]


def read_ledgers(office: Office, query: str) -> tuple[Outcome, list[dict[str, Any]]]:
    outcome, answer = call(office, "GET", f"/v1/audit{query}")
    return outcome, json.loads(answer)["ledgers"] if outcome[3] == 200 else []


def audit_of(outcome: Outcome, rows: list[dict[str, Any]]) -> Audit:
    texts = {row["id"]: json.dumps([row["sharing"], row["shape"], row["ledger"]], sort_keys=True) for row in rows}
    return Audit(*outcome, {message: hashlib.sha256(text.encode()).hexdigest() for message, text in texts.items()})


def last_audit(office: Office, ids: set[str]) -> Iterator[Audit]:
    """In pages, and only of those messages, since a flood leaves a great many ledgers."""
    after = ""
    while True:
        outcome, rows = read_ledgers(office, f"?limit=5000{after}")
        yield replace(audit_of(outcome, [row for row in rows if row["id"] in ids]), final=True)
        if not rows:
            return
        after = f"&after={rows[-1]['id']}"


def sample_ledgers(office: Office, history: History, stop: Event) -> None:
    """Reads the newest ledgers, so that the last audit can show whether packing or an upgrade changed one."""
    while not stop.wait(1):
        outcome, answer = call(office, "GET", "/v1/messages?order=newest&limit=20")
        if outcome[3] == 200 and (rows := json.loads(answer)["messages"]):
            history.audits.append(audit_of(*read_ledgers(office, f"?after={rows[-1]['cursor']}&limit=20")))


def labels_of(part: Part) -> dict[str, str]:
    """Its channel, priority and subject, where they are not the default."""
    named = {"channel": part.channel, "priority": part.priority, "subject": part.subject}
    return {name: value for name, value in named.items() if value and value != getattr(Part, name)}


def encode(drafts: list[Draft]) -> tuple[str, bytes, dict[str, str]]:
    if len(drafts) == 1:
        part, body = drafts[0]
        query = {"to": part.to, "filename": part.name, "deadline_s": part.deadline_s} | labels_of(part)
        path = "/v1/messages?" + urlencode({name: value for name, value in query.items() if value})
        return path, body, {"Content-Type": part.content_type}
    pieces = []
    for part, body in drafts:
        head = f'--{BOUNDARY}\r\nContent-Disposition: form-data; name="{part.to}"; filename="{part.name}"\r\n'
        head += f"Content-Type: {part.content_type}\r\n"
        head += f"Deadline-S: {part.deadline_s}\r\n" if part.deadline_s else ""
        head += "".join(f"{name.title()}: {value}\r\n" for name, value in labels_of(part).items())
        pieces += [head.encode(), b"\r\n", body, b"\r\n"]
    pieces.append(f"--{BOUNDARY}--\r\n".encode())
    return "/v1/batch", b"".join(pieces), {"Content-Type": f"multipart/form-data; boundary={BOUNDARY}"}


class Writer:
    """Sends, repeats, cancels and follows messages, and now and then sends a request that must be refused."""

    def __init__(self, name: str, office: Office, peers: list[str], history: History, seed: int, load: Load) -> None:
        self.name, self.office, self.peers, self.history, self.load = name, office, peers, history, load
        self.random = Random(f"{seed} {name}")
        self.favourites: list[str] = []
        self.count = 0
        self.ids: list[str] = []
        self.keyed: list[tuple[list[Draft], str]] = []

    def run(self, stop: Event) -> None:
        actions = [self.send_new, self.repeat_old, self.send_bad, self.hang_up, self.cancel, self.follow]
        actions += [self.send_twice_at_once, self.send_bulletin]
        while not stop.wait(self.random.uniform(0, 0.1)):
            self.random.choices(actions, [10, 2, 1, 1, 1, 6, 0.5, 0.5])[0]()

    def greet_everyone(self) -> None:
        for peer in self.peers:
            self.insist([self.draft(peer, 100)], f"{self.name}{LAST}{peer}", tries=1000)

    def draft(self, to: str, size: int, deadline_s: int | None = None) -> Draft:
        self.count += 1
        head = CANARY.encode() * (size >= 64)
        body = head + self.random.randbytes(size - len(head))
        kind = self.random.choice(["text/csv", "image/png", "application/octet-stream"])
        name, digest = f"{self.name}.{self.count}", hashlib.sha256(body).hexdigest()
        subject = self.random.choice([None, f"{CANARY} é {name}"])
        return Part(name, to, digest, size, kind, deadline_s, *self.pick(STREAMS), subject), body

    def pick(self, weights: dict[T, int]) -> T:
        return self.random.choices(list(weights), list(weights.values()))[0]

    def drafts(self, deadlines: bool = True) -> list[Draft]:
        drafts = []
        for _ in range(self.pick(self.load.parts)):
            top = self.pick(self.load.sizes)
            size = self.random.choice([top, self.random.randint(0, top)])
            deadline_s = self.random.randint(1, 3) if deadlines and self.random.random() < 0.1 else None
            drafts.append(self.draft(self.random.choice(self.peers + self.favourites), size, deadline_s))
        return drafts

    def post(
        self, drafts: list[Draft], key: str | None, must_refuse: int | None = None, fraction: float | None = None
    ) -> Send:
        path, body, headers = encode(drafts)
        if key:
            headers["Idempotency-Key"] = key
        hang_up_at = None if fraction is None else int(len(body) * fraction)
        outcome, answer = call(self.office, "POST", path, body, headers, hang_up_at)
        send = Send(*outcome, [part for part, _ in drafts], key, [], must_refuse)
        if send.status == 202:
            accepted = json.loads(answer)
            send.ids = [message["id"] for message in accepted.get("messages", [accepted])]
            self.ids += send.ids
        self.history.sends.append(send)
        return send

    def insist(self, drafts: list[Draft], key: str, tries: int = 40) -> None:
        for _ in range(tries):
            if self.post(drafts, key).status == 202:
                break
        self.keyed = [*self.keyed[-60:], (drafts, key)]

    def send_new(self) -> None:
        drafts = self.drafts()
        if self.random.random() < 0.7:
            self.insist(drafts, drafts[0][0].name)
        else:
            self.post(drafts, None)
        if self.random.random() < 0.1:
            self.cancel(among=1)
        elif self.ids and self.random.random() < 0.3:
            self.ask_about(self.ids[-1])

    def send_twice_at_once(self) -> None:
        drafts = self.drafts()
        rival = Thread(target=self.post, args=(drafts, drafts[0][0].name))
        rival.start()
        self.insist(drafts, drafts[0][0].name)
        rival.join()

    def send_bulletin(self) -> None:
        """Noted as one part for each recipient, under the ids that the bulletin's report gives."""
        part, body = self.draft("", self.random.randint(0, 200 << 10))
        name = BULLETIN + part.name
        others = [peer for peer in self.peers if peer != self.office.name]
        parts = [replace(part, name=f"{name}@{to}", to=to) for to in others]
        path = "/v1/bulletins?" + urlencode({"filename": name, "priority": part.priority} | labels_of(part))
        self.post_bulletin(path, name, parts, body)
        if self.random.random() < 0.3:
            self.send_new()
            self.post_bulletin(path, name, parts, body)

    def post_bulletin(self, path: str, name: str, parts: list[Part], body: bytes) -> None:
        while True:
            headers = {"Content-Type": parts[0].content_type, "Idempotency-Key": name}
            outcome, answer = call(self.office, "POST", path, body, headers)
            send = Send(*outcome, parts, name, [], bulletin=True)
            self.history.sends.append(send)
            if send.status not in NO_SERVICE or self.office.gone:
                break
        if send.status == 202:
            ids = self.recipients_of(json.loads(answer)["id"])
            send.ids = [ids[part.to] for part in parts if part.to in ids]
            self.ids += send.ids

    def recipients_of(self, bulletin: str) -> dict[str, str]:
        while True:
            (*_, status), answer = call(self.office, "GET", f"/v1/bulletins/{bulletin}")
            if status not in NO_SERVICE or self.office.gone:
                return {row["to"]: row["id"] for row in json.loads(answer)["recipients"]} if status == 200 else {}

    def repeat_old(self) -> None:
        if self.keyed:
            self.post(*self.random.choice(self.keyed))

    def hang_up(self) -> None:
        drafts = self.drafts(deadlines=False)
        key = drafts[0][0].name
        self.post(drafts, key, fraction=self.random.choice([1, self.random.uniform(0, 0.9)]))
        if self.random.random() < 0.5:
            self.insist(drafts, key)

    def send_bad(self) -> None:
        """A batch spoilt by its last part, or a key used again for other bytes, recipient or channel."""
        to, other = self.random.sample(self.peers, 2)
        choice = self.random.random()
        if choice < 0.4:
            self.post([*self.drafts(), self.draft("nobody", 10)], None, must_refuse=404)
        elif choice < 0.45:
            self.post([*self.drafts(), self.draft(to, MAX_BODY + 1)], None, must_refuse=413)
        else:
            part, body = self.draft(to, 100)
            moved = replace(part, name=f"{part.name}.moved")
            clashes = [(replace(moved, to=other), body), self.draft(to, 100)]
            clashes += [(replace(moved, channel=CLASHING), body)]
            if self.post([(part, body)], part.name).status == 202:
                self.post([self.random.choice(clashes)], part.name, must_refuse=409)

    def cancel(self, among: int = 20) -> None:
        if self.ids:
            message = self.random.choice(self.ids[-among:])
            outcome, answer = call(self.office, "DELETE", f"/v1/messages/{message}")
            report = report_of(outcome, json.loads(answer)) if outcome[3] == 200 else None
            self.history.cancels.append(Cancel(*outcome, message, report.state if report else None))
            self.history.reports += [report] if report else []

    def follow(self) -> None:
        if not self.ids or self.random.random() < 0.3:
            self.history.reports += list_outbox(self.office, "?order=newest&limit=60") or []
            return
        self.ask_about(self.random.choice(self.ids[-self.random.choice([3, 300]) :]))

    def ask_about(self, message: str) -> None:
        outcome, answer = call(self.office, "GET", f"/v1/messages/{message}")
        report = report_of(outcome, json.loads(answer)) if outcome[3] == 200 else Report(*outcome, message, "unknown")
        self.history.reports.append(report)


class Reader:
    """Lists by cursor, reads, and collects late and out of order, until told to hurry. It leaves jobs and files."""

    def __init__(self, office: Office, history: History, seed: int) -> None:
        self.office, self.history = office, history
        self.jobs_seen: set[str] = set()
        self.has_workers = False
        self.random = Random(f"{seed} reader {office.name}")
        self.cursor: str | None = None
        self.in_hand: list[str] = []

    def run(self, hurry: Event, stop: Event) -> None:
        while not stop.wait(0.05):
            self.list_inbox(from_start=self.random.random() < 0.05, limit=self.random.choice([3, 50, 500]))
            if self.random.random() < 0.1:
                self.read_many()
            self.take(1 if hurry.is_set() else self.random.choice([0, 0, 0.1, 0.3]))
            if self.random.random() < 0.02:
                hurry.wait(self.random.uniform(0, 4))
        self.list_inbox(from_start=True, limit=1000)
        self.take(1)

    def list_inbox(self, from_start: bool, limit: int) -> None:
        cursor = None if from_start else self.cursor
        query = urlencode({"limit": limit, "wait_s": self.random.randint(0, 1)} | ({"after": cursor} if cursor else {}))
        outcome, answer = call(self.office, "GET", f"/v1/inbox?{query}")
        rows = json.loads(answer)["messages"] if outcome[3] == 200 else []
        self.note(outcome, rows, cursor is not None, len(rows) < limit)

    def read_many(self) -> None:
        query = urlencode({"limit": 20} | ({"after": self.cursor} if self.cursor else {}))
        outcome, answer = call(self.office, "GET", f"/v1/inbox/bodies?{query}")
        rows, stream = [], BytesIO(answer if outcome[3] == 200 else b"")
        while line := stream.readline():
            rows.append(row := json.loads(line))
            digest = hashlib.sha256(stream.read(row["bytes"])).hexdigest()
            self.history.reads.append(Read(*outcome, row["id"], digest))
        # A message that is collected meanwhile counts against the limit, so a short answer need not be the end.
        self.note(outcome, rows, self.cursor is not None, not rows)

    def note(self, outcome: Outcome, rows: list[dict[str, Any]], after_cursor: bool, to_the_end: bool) -> None:
        entries = [entry_of(self.office, row) for row in rows if is_ordinary(row) and row.get("channel") != FILES]
        self.history.listings.append(Listing(*outcome, entries, after_cursor, to_the_end))
        self.jobs_seen.update(entry.id for entry in entries if entry.channel == JOBS)
        own = [entry.id for entry in entries if entry.channel != JOBS or not self.has_workers]
        self.in_hand = list(dict.fromkeys(self.in_hand + own))
        if rows:
            self.cursor = rows[-1]["cursor"]

    def take(self, fraction: float) -> None:
        chosen = [message for message in self.in_hand if self.random.random() < fraction]
        self.random.shuffle(chosen)
        held = []
        for message in chosen:
            outcome, body = call(self.office, "GET", f"/v1/inbox/{message}")
            self.history.reads.append(Read(*outcome, message, hashlib.sha256(body).hexdigest()))
            if outcome[3] == 200:
                held.append(message)
            elif outcome[3] == 404:
                self.in_hand.remove(message)
            else:
                break
        for message in held[:3]:
            self.collect([message], "DELETE", f"/v1/inbox/{message}", b"")
        if held[3:]:
            self.collect(held[2:], "POST", "/v1/collect", json.dumps({"ids": held[2:]}).encode())  # One is a repeat.

    def collect(self, ids: list[str], method: str, path: str, body: bytes) -> None:
        outcome, _ = call(self.office, method, path, body, {"Content-Type": "application/json"})
        self.history.collects.append(Collect(*outcome, ids))
        if outcome[3] == 204:
            self.in_hand = [message for message in self.in_hand if message not in ids]
