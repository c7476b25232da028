"""Puts whatever piles up into batches. Each queue has one request under way at most, which keeps its order."""

import secrets
import threading
from collections import deque
from concurrent.futures import Future
from pathlib import Path
from typing import Literal, TypedDict
from urllib.parse import quote

from .errors import UNAVAILABLE, Error
from .transport import Transport

REQUESTS = 4
BATCH_BYTES, BATCH_PARTS, LARGEST_PART = 8 << 20, 2000, 1 << 20
MOST_WAITING_BYTES, BYTES_OF_BOOKKEEPING = 64 << 20, 2048

Queue = tuple[str, str, str]


class Labels(TypedDict, total=False):
    channel: str
    priority: Literal["urgent", "normal", "bulk"]
    subject: str
    filename: str
    content_type: str
    deadline_s: float
    compress: bool
    meta: dict[str, str]
    key: str


def fits_a_header(text: str) -> bool:
    return text.strip(" ") == text and (text.isprintable() or all(" " <= letter != "\x7f" for letter in text))


class Outgoing:
    def __init__(self, to: str, body: bytes | Path, labels: Labels) -> None:
        if not isinstance(body, bytes | Path):
            raise TypeError("a body must be bytes, or the Path of a file")
        if isinstance(body, Path) and not body.is_file():
            raise FileNotFoundError(f"{body} is no regular file")
        if unknown := labels.keys() - Labels.__optional_keys__:
            raise TypeError(f"a message has no `{min(unknown)}`")
        key = labels.get("key")
        self.body, self.key, self.accepted = body, secrets.token_hex(16) if key is None else str(key), Future[str]()
        self.accepted.set_running_or_notify_cancel()
        meta = labels.get("meta") or {}
        self.headers = {"Idempotency-Key": self.key} | {f"Meta-{name}": value for name, value in meta.items()}
        if any(":" in name or not fits_a_header(f"{name} {value}".rstrip()) for name, value in self.headers.items()):
            raise ValueError("`key` and `meta` can have no control characters, and a name in `meta` no colon")
        self.query = {"to": to} | {
            name: str(value).lower() if isinstance(value, bool) else str(value)
            for name, value in labels.items()
            if name not in ("key", "meta") and value is not None
        }
        self.queue: Queue = to.casefold(), self.query.get("channel", "default"), self.query.get("priority", "normal")
        self.size = BYTES_OF_BOOKKEEPING + (len(body) if isinstance(body, bytes) else 0)
        self.head = self.head_of_part()

    def head_of_part(self) -> bytes | None:
        """`None` if it needs a request of its own."""
        if isinstance(self.body, Path) or self.size > LARGEST_PART or not all(map(fits_a_header, self.query.values())):
            return None
        lines = [
            f"Content-Disposition: attachment; filename*=UTF-8''{quote(value, safe='')}\r\n"
            if name == "filename"
            else f"{name.replace('_', '-')}: {value}\r\n"
            for name, value in self.query.items()
        ]
        return "".join([*lines, *(f"{name}: {value}\r\n" for name, value in self.headers.items()), "\r\n"]).encode()

    def fail(self, error: Exception) -> None:
        own = Error(error.code, error.text, error.status, self.key) if isinstance(error, Error) else error
        self.accepted.set_exception(own)


class Sender:
    def __init__(self, transport: Transport) -> None:
        self.transport, self.changed = transport, threading.Condition()
        self.waiting: dict[Queue, deque[Outgoing]] = {}
        self.under_way: set[Queue] = set()
        self.bytes, self.workers = 0, 0

    def submit(self, message: Outgoing) -> Future[str]:
        with self.changed:
            self.changed.wait_for(lambda: self.bytes < MOST_WAITING_BYTES)
            if message.queue not in self.under_way and message.queue not in self.waiting:
                self.add_worker()
            self.waiting.setdefault(message.queue, deque()).append(message)
            self.bytes += message.size
        return message.accepted

    def close(self) -> None:
        with self.changed:
            self.changed.wait_for(lambda: not self.workers)

    def add_worker(self) -> None:
        if self.workers < REQUESTS:
            threading.Thread(target=self.work, name="splitmesh-send", daemon=False).start()
            self.workers += 1

    def work(self) -> None:
        while batch := self.take_batch():
            stopped: dict[Queue, Exception] = {}
            self.send(batch, stopped)
            with self.changed:
                behind = [message for queue in stopped for message in self.waiting.pop(queue, ())]
                self.under_way -= {message.queue for message in batch}
                self.bytes -= sum(message.size for message in batch + behind)
            for message in behind:
                message.fail(stopped[message.queue])

    def take_batch(self) -> list[Outgoing]:
        """An empty one ends the worker."""
        batch: list[Outgoing] = []
        size = 0
        with self.changed:
            for queue in [queue for queue in self.waiting if queue not in self.under_way]:
                # What is left of it goes to the back, so that queues take turns.
                messages = self.waiting.pop(queue)
                while messages and size < BATCH_BYTES and len(batch) < BATCH_PARTS and (messages[0].head or not batch):
                    batch.append(message := messages.popleft())
                    size += message.size if message.head else BATCH_BYTES
                if messages:
                    self.waiting[queue] = messages
                if size >= BATCH_BYTES or len(batch) == BATCH_PARTS:
                    break
            self.under_way |= {message.queue for message in batch}
            self.workers -= not batch
            if self.waiting.keys() - self.under_way:
                self.add_worker()
            self.changed.notify_all()
        return batch

    def send(self, batch: list[Outgoing], stopped: dict[Queue, Exception]) -> None:
        """A failure that a repeat may get past stops its queue, since later mail would overtake the repeat."""
        for message in batch:
            if message.queue in stopped:
                message.fail(stopped[message.queue])
        if not (batch := [message for message in batch if message.queue not in stopped]):
            return
        try:
            receipts = list(zip(batch, self.post(batch), strict=True))
        except Exception as error:
            is_passing = isinstance(error, Error) and (error.code == UNAVAILABLE or error.status >= 500)
            if len(batch) > 1 and isinstance(error, Error) and error.status not in (0, 401):
                # The office takes all or none, and only one of them may be at fault.
                self.send(batch[: len(batch) // 2], stopped)
                self.send(batch[len(batch) // 2 :], stopped)
                return
            for message in batch:
                message.fail(error)
                stopped |= {message.queue: error} if is_passing else {}
        else:
            for message, id in receipts:
                message.accepted.set_result(id)

    def post(self, batch: list[Outgoing]) -> list[str]:
        if not (first := batch[0]).head:
            return [self.transport.call("POST", "/v1/messages", first.query, first.body, first.headers).json()["id"]]
        boundary = secrets.token_hex(16)
        line, pieces = f"\r\n--{boundary}".encode(), []
        for message in batch:
            assert message.head and isinstance(message.body, bytes)
            pieces += [line, b"\r\n", message.head, message.body]
        body, headers = b"".join([*pieces, line, b"--\r\n"]), {"Content-Type": f"multipart/mixed; boundary={boundary}"}
        return [it["id"] for it in self.transport.call("POST", "/v1/batch", {}, body, headers).json()["messages"]]
