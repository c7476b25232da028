"""The clients of `mixed_check.py`: writers of notes and files, watchers of their states, and workers."""

import json
import os
from base64 import b64encode
from collections.abc import Iterator
from hashlib import sha256
from itertools import count
from random import Random
from threading import Event
from time import monotonic, sleep
from typing import Any

from clients import call
from history import NO_SERVICE, TIMED_OUT
from mixed_promises import SETTLED, Row, rejection_of
from processes import Office

MIB = 1 << 20
TUS = {"Tus-Resumable": "1.0.0"}
AGAIN = (*NO_SERVICE, TIMED_OUT)


def compressible(size: int, random: Random) -> bytes:
    """Runs of noise, of zeros and of a repeated line, so that a file's pieces shrink unevenly or not at all."""
    body = bytearray()
    while len(body) < size:
        length = random.randint(1, min(size, 6 * MIB))
        unit = random.choice([os.urandom(length), bytes(1), os.urandom(37)])
        body += (unit * (length // len(unit) + 1))[:length]
    return bytes(body[:size])


class Clients:
    """Those of one office. Each request goes to any member, dead or alive."""

    def __init__(self, office: Office, peers: list[str], record: list[Row], calm: Event, done: Event) -> None:
        self.office, self.peers, self.record, self.calm, self.done = office, peers, record, calm, done
        self.open: dict[str, float] = {}  # When to ask after each unsettled id.
        self.to_cancel: dict[str, float] = {}
        self.has_extras = False  # Fields of the sender's own, and compression.

    def note(self, kind: str, start: float, **fields: object) -> None:
        self.record.append({"kind": kind, "office": self.office.name, "start": start, "end": monotonic(), **fields})

    def insist(self, method: str, path: str, body: bytes = b"", **headers: str) -> tuple[int, bytes]:
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        while not self.done.is_set():
            (start, _, _, status), answer = call(self.office, method, path, body, headers)
            if status == TIMED_OUT:
                self.note("odd", start, what=f"{method} {path} hung")
            if status not in AGAIN:
                return status, answer
        raise InterruptedError

    def expect(self, statuses: tuple[int, ...], method: str, path: str, body: bytes = b"", **headers: str) -> Row:
        start = monotonic()
        status, answer = self.insist(method, path, body, **headers)
        if status not in statuses:
            self.note("odd", start, what=f"{method} {path} gave {status} {answer[:200]!r}")
        return {**json.loads(answer or b"{}"), "status": status}

    def upload(self, fields: dict[str, str], body: bytes, random: Random) -> None:
        """By tus. It leaves the id to be asked for by key."""
        metadata = ",".join(f"{name} {b64encode(value.encode()).decode()}" for name, value in fields.items())
        start, location = monotonic(), ""
        wanted = {"Upload-Length": str(len(body)), "Upload-Metadata": metadata, "Idempotency-Key": fields["subject"]}
        while not self.done.is_set():
            heard: dict[str, str] = {}
            if location:
                status = call(self.office, "HEAD", location, b"", TUS, heard=heard)[0][3]
            else:
                status = call(self.office, "POST", "/v1/uploads", b"", TUS | wanted, heard=heard)[0][3]
                location = heard.get("location", "")
            if "message-id" in heard:
                return
            if status == 200:
                at, step = int(heard["upload-offset"]), random.randint(MIB, 20 * MIB)
                headers = TUS | {"Upload-Offset": str(at), "Content-Type": "application/offset+octet-stream"}
                cut = random.randrange(step) if random.random() < 0.2 else None
                status = call(self.office, "PATCH", location, body[at : at + step], headers, cut)[0][3]
            if status >= 400 and status not in (409, 503):
                return self.note("odd", start, what=f"the upload of {fields['subject']} got {status}")

    def write(self, name: str, has_files: bool, random: Random) -> None:
        """It has its own channels and one request under way, so its order is the order of acceptance."""
        for number in count():
            if self.calm.wait(random.uniform(0, 1.5 if has_files else 0.1)):
                return
            is_file = has_files and random.random() < 0.5
            size = int(10 * MIB * 10 ** random.random() ** 2) if is_file else random.choice([0, 100, 4000, 60_000])
            body, deadline = os.urandom(size), random.choice([None] * 5 + [1, 2, 3, 6, 12])
            subject, channel = f"{self.office.name}.{name}.{number}", f"{name}{random.randrange(2)}"
            fields = {"to": random.choice(self.peers), "channel": channel, "subject": subject}
            fields |= {"deadline_s": str(deadline)} if deadline else {}
            meta: dict[str, str] = {}
            if self.has_extras:
                body, fields["compress"] = compressible(size, random), random.choice(["true", "true", "false"])
                meta = {f"f{it}": random.randbytes(6).hex() for it in range(random.choice([0, 1, 3, 64]))}
            path = "/v1/messages?" + "&".join(map("=".join, fields.items()))
            own = {f"Meta-{field}": value for field, value in meta.items()}
            facts = fields | {
                "number": number,
                "size": size,
                "sha256": sha256(body).hexdigest(),
                "deadline_s": deadline,
                "meta": meta,
            }
            start, draw, key = monotonic(), random.random(), {"Idempotency-Key": subject} | own
            if is_file and draw < 0.3:
                call(self.office, "POST", path, body, key, random.randrange(size))
                if draw < 0.15:
                    self.note("broken_off", start, subject=subject)
                    continue
            if by_tus := is_file and draw > 0.65:
                self.upload(fields | own, body, random)
                ids = [it["id"] for it in self.expect((200,), "GET", f"/v1/messages?key={subject}")["messages"]]
            else:
                ids = [self.expect((202,), "POST", path, body, **key).get("id")]
            if random.random() < 0.15:
                ids.append(self.expect((202,), "POST", path, body, **key).get("id"))
            self.note("send", start, ids=ids, by_tus=by_tus, **facts)
            if ids and ids[0]:
                self.open[ids[0]] = 0
                if random.random() < (0.3 if is_file else 0.1):
                    self.to_cancel[ids[0]] = monotonic() + random.random() ** 2 * (4 if is_file else 0.3)

    def due(self, times: dict[str, float]) -> Iterator[str]:
        while not self.done.wait(0.02):
            yield from (id for id, at in list(times.items()) if at <= monotonic())

    def cancel(self) -> None:
        for id in self.due(self.to_cancel):
            start, answer = monotonic(), self.expect((200, 409), "DELETE", f"/v1/messages/{id}")
            self.note("cancel", start, id=id, status=answer["status"], state=answer.get("state"))
            del self.to_cancel[id]

    def report(self, id: str) -> str:
        start, answer = monotonic(), self.expect((200,), "GET", f"/v1/messages/{id}")
        self.note("report", start, id=id, **{it: answer.get(it) for it in ("state", "reason", "maybe_delivered")})
        return str(answer.get("state"))

    def watch(self) -> None:
        for id in self.due(self.open):
            self.open[id] = monotonic() + 0.25
            if self.report(id) in SETTLED:
                del self.open[id]

    def claim(self, key: str, lease_s: int, limit: int) -> list[dict[str, Any]]:
        start, path = monotonic(), f"/v1/inbox/claim?wait_s=1&lease_s={lease_s}&limit={limit}"
        entries: list[Row] = self.expect((200,), "POST", path, Idempotency_Key=key).get("messages", [])
        names = ("id", "from", "channel", "subject", "attempts", "bytes", "meta")
        kept = [{it: entry[it] for it in names} for entry in entries]
        self.note("claim", start, key=key, lease_s=lease_s, entries=kept)
        return entries

    def read(self, entry: Row, random: Random) -> None:
        """A file may be read in two ranges."""
        start, path, size = monotonic(), f"/v1/inbox/{entry['id']}", entry["bytes"]
        cut = random.randrange(1, size) if size > MIB and random.random() < 0.5 else None
        ranges = [{"Range": f"bytes=0-{cut - 1}"}, {"Range": f"bytes={cut}-"}] if cut else [{}]
        statuses, parts = zip(*(self.insist("GET", path, b"", **each) for each in ranges), strict=True)
        self.note("read", start, id=entry["id"], status=max(statuses), sha256=sha256(b"".join(parts)).hexdigest())

    def work(self, random: Random) -> None:
        """Most leases outlast the run, so mail that a lost answer holds shows as unsettled."""
        while True:
            key, limit, lease_s = os.urandom(8).hex(), random.choice([1, 5, 50]), random.choice([3600] * 9 + [2])
            if lease_s > 2 and random.random() < 0.3:
                path, start = f"/v1/inbox/claim?wait_s=1&lease_s={lease_s}&limit={limit}", monotonic()
                call(self.office, "POST", path, b"", {"Idempotency-Key": key}, 0)
                self.note("claim_unheard", start, key=key)
            entries = self.claim(key, lease_s, limit)
            if random.random() < 0.3:
                self.claim(key, lease_s, limit)
            if not entries or (lease_s == 2 and random.random() < 0.5):
                continue
            sleep(random.random() ** 3 * 0.3)
            if random.random() < 0.1:
                start, ids = monotonic(), [entry["id"] for entry in entries]
                path = f"/v1/inbox/release?claim={entries[0]['claim']}"
                self.expect((204,), "POST", path, json.dumps({"ids": ids}).encode())
                self.note("release", start, key=key, ids=ids)
                continue
            for entry in entries:
                self.read(entry, random)
                start, why = monotonic(), rejection_of(entry["subject"])
                request = {"ids": [entry["id"]]} | ({"rejected": why} if why else {})
                self.expect((204,), "POST", "/v1/collect", json.dumps(request).encode())
                self.note("collect", start, key=key, ids=[entry["id"]])
