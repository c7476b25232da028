"""Mail at a fixed rate between offices, checked as it is read, so that a run of any length needs no record."""

import json
import struct
import zlib
from collections import Counter
from dataclasses import dataclass, field
from io import BytesIO
from random import Random
from threading import Event, Lock
from time import monotonic

from clients import BOUNDARY, MAX_BODY
from processes import Office
from streams import Hedged

GAP_S, HEDGE_S = 0.25, 5
SIZES = {8 << 10: 600, 100 << 10: 280, 400 << 10: 100, 2 << 20: 19, MAX_BODY: 1}
PRIORITIES = ["urgent", "normal", "normal", "bulk"]
CHANNEL_S = 1  # Half of the mail goes to a channel that lasts this long, so that tables of channels overflow.
HEAD = struct.Struct("<QdI")  # Its number in its stream, when it was first sent, and the checksum of the rest.
Key = tuple[str, str, str, str]  # Sender, recipient, channel and priority.


@dataclass
class Tally:
    sent: Counter[Key] = field(default_factory=Counter)
    read: Counter[Key] = field(default_factory=Counter)
    messages_sent: Counter[str] = field(default_factory=Counter)
    messages_for: Counter[str] = field(default_factory=Counter)
    messages_read: Counter[str] = field(default_factory=Counter)
    bytes_read: Counter[str] = field(default_factory=Counter)
    waits: list[tuple[float, float, str, str]] = field(default_factory=list)  # Sent at, wait, sender, recipient.
    breaches: list[str] = field(default_factory=list)
    lock: Lock = field(default_factory=Lock)  # For the one count that several threads raise.

    def unread(self, recipient: str | None = None) -> int:
        counts = (self.messages_for, self.messages_read)
        sent, read = (each[recipient] if recipient else each.copy().total() for each in counts)
        return sent - read


def send_steadily(office: Office, peers: list[str], bytes_s: float, tally: Tally, seed: int, stop: Event) -> None:
    """Catches up after its office has been away. A refusal is a breach, since all mail is collected at once."""
    random, client = Random(f"{seed} {office.name}"), Hedged(office, HEDGE_S)
    start, offered = monotonic(), 0
    while not stop.wait(GAP_S):
        parts, limit = [], min((monotonic() - start) * bytes_s, offered + (4 << 20))
        while offered < limit:
            top = random.choices(list(SIZES), list(SIZES.values()))[0]
            rest = random.randbytes(random.randint(top // 4, top - HEAD.size))
            channel = random.choice(["default", f"c{(monotonic() - start) // CHANNEL_S:.0f}"])
            key = (office.name, random.choice(peers), channel, random.choice(PRIORITIES))
            head = f'--{BOUNDARY}\r\nContent-Disposition: form-data; name="{key[1]}"\r\n'
            head += f"Channel: {key[2]}\r\nPriority: {key[3]}\r\n\r\n"
            parts += [head.encode(), HEAD.pack(tally.sent[key], monotonic(), zlib.crc32(rest)), rest, b"\r\n"]
            tally.sent[key] += 1
            tally.messages_sent[office.name] += 1
            with tally.lock:
                tally.messages_for[key[1]] += 1
            offered += HEAD.size + len(rest)
        if parts:
            headers = {"Content-Type": f"multipart/form-data; boundary={BOUNDARY}", "Idempotency-Key": str(offered)}
            client.insist("POST", "/v1/batch", b"".join([*parts, f"--{BOUNDARY}--\r\n".encode()]), headers)
        if client.refusals:
            tally.breaches.append(f"{office.name} refused mail: {dict(client.refusals)}")
            client.refusals.clear()


def read_steadily(office: Office, tally: Tally, stop: Event) -> None:
    client = Hedged(office, HEDGE_S)
    while not stop.wait(0.02):
        answer, ids = BytesIO(client.insist("GET", "/v1/inbox/bodies?limit=100&wait_s=1", b"", {}) or b""), []
        while line := answer.readline():
            row = json.loads(line)
            body, key = answer.read(row["bytes"]), (row["from"], office.name, row["channel"], row["priority"])
            number, sent_at, checksum = HEAD.unpack_from(body)
            if (number, checksum) != (tally.read[key], zlib.crc32(body[HEAD.size :])):
                tally.breaches.append(f"{row['id']} is number {number} of {key}, not {tally.read[key]}, or is altered")
            tally.read[key] = number + 1
            tally.messages_read[office.name] += 1
            tally.bytes_read[office.name] += len(body)
            tally.waits.append((sent_at, monotonic() - sent_at, row["from"], office.name))
            ids.append(row["id"])
        if ids:
            body = json.dumps({"ids": ids}).encode()
            client.insist("POST", "/v1/collect", body, {"Content-Type": "application/json"})
