"""A message in the inbox, and the reading of bodies."""

import io
import json
from collections.abc import Iterator
from typing import Any

from urllib3.exceptions import HTTPError

from .errors import UNAVAILABLE, Error
from .transport import Transport

Entry = dict[str, Any]

LARGEST_READ_AHEAD, READ_AHEAD_BYTES, CHUNK = 1 << 20, 16 << 20, 1 << 20
FRUITLESS_TRIES = 3


class Message:
    """`subject`, `filename`, `content_type` and `meta` are the sender's text: never use them unchecked as a path."""

    def __init__(self, transport: Transport, entry: Entry, body: bytes | None) -> None:
        self._transport, self._body = transport, body
        self.id: str = entry["id"]
        self.sender: str = entry["from"]
        self.size: int = entry["bytes"]
        self.channel: str = entry["channel"]
        self.subject: str | None = entry["subject"]
        self.filename: str | None = entry["filename"]
        self.content_type: str | None = entry["content_type"]
        self.meta: dict[str, str] = entry["meta"]
        self.redelivered: bool = entry["redelivered"]
        self.attempts: int = entry.get("attempts", 1)
        self.entry = entry
        """All that the API says of it."""

    def read(self) -> bytes:
        if self._body is None:
            self._body = b"".join(self.chunks())
        return self._body

    def chunks(self) -> Iterator[bytes]:
        """Streams a large body. If that breaks off, it goes on from there."""
        if self._body is not None:
            yield self._body
            return
        done, fruitless = 0, 0
        while done < self.size:
            fruitless += 1
            answer = self._transport.call("GET", f"/v1/inbox/{self.id}", {}, None, {"Range": f"bytes={done}-"}, True)
            try:
                if done and answer.status != 206:
                    raise Error(UNAVAILABLE, "the download broke off, and a proxy does not let it resume")
                for chunk in answer.stream(CHUNK):
                    done, fruitless = done + len(chunk), 0
                    yield chunk
            except HTTPError:
                pass
            finally:
                answer.close()
            if fruitless == FRUITLESS_TRIES:
                raise Error(UNAVAILABLE, f"the body breaks off after {done} bytes")


def with_bodies(transport: Transport, entries: list[Entry]) -> Iterator[tuple[Entry, Message | None]]:
    """Reads short bodies many at a time. There is no message where the office does not give the body."""
    start = 0
    while start < len(entries):
        end, size, ids = start, 0, []
        while end < len(entries) and size < READ_AHEAD_BYTES:
            if entries[end]["bytes"] <= LARGEST_READ_AHEAD and not entries[end]["damaged"]:
                size += entries[end]["bytes"]
                ids.append(entries[end]["id"])
            end += 1
        answer = io.BytesIO(transport.call("POST", "/v1/inbox/bodies", {}, {"ids": ids}).data if ids else b"")
        bodies = {(head := json.loads(line))["id"]: answer.read(head["bytes"]) for line in iter(answer.readline, b"")}
        for entry in entries[start:end]:
            is_there = entry["id"] in bodies or entry["bytes"] > LARGEST_READ_AHEAD and not entry["damaged"]
            yield entry, Message(transport, entry, bodies.get(entry["id"])) if is_there else None
        start = end
