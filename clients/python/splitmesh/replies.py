"""Finds each request's reply. Requesters share a channel of replies, so they list it and claim nothing."""

import secrets
import threading
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from datetime import datetime, timedelta
from email.utils import parsedate_to_datetime

from .errors import UNAVAILABLE, Error
from .receiving import Entry
from .transport import WAIT_S, Transport

# A requester that still waits takes its reply at once.
ABANDONED_AFTER = timedelta(hours=1)


def reply_channel(channel: str) -> str:
    return f"{channel}.replies"


class Replies:
    def __init__(self, transport: Transport) -> None:
        self.transport, self.lock = transport, threading.Lock()
        self.awaited: dict[str, dict[str, Future[Entry]]] = {}

    @contextmanager
    def expecting(self, channel: str) -> Iterator[tuple[str, Future[Entry]]]:
        """The reply names its request by a tag that nobody else can guess."""
        tag, reply = secrets.token_hex(16), Future[Entry]()
        with self.lock:
            if channel not in self.awaited:
                self.awaited[channel] = {}
                threading.Thread(target=self.watch, args=[channel], name="splitmesh-replies", daemon=True).start()
            (awaited := self.awaited[channel])[tag] = reply
        try:
            yield tag, reply
        finally:
            with self.lock:
                awaited.pop(tag, None)

    def watch(self, channel: str) -> None:
        awaited, after = self.awaited[channel], None
        while True:
            with self.lock:
                if not awaited:
                    del self.awaited[channel]
                    return
            try:
                after = self.look(channel, after)
            except Exception as error:
                if not (isinstance(error, Error) and error.code == UNAVAILABLE):
                    with self.lock:
                        while awaited:
                            awaited.popitem()[1].set_exception(error)

    def look(self, channel: str, after: str | None) -> str | None:
        query = {"channel": reply_channel(channel), "after": after, "limit": 1000, "wait_s": WAIT_S}
        answer, abandoned = self.transport.call("GET", "/v1/inbox", query), []
        for entry in answer.json()["messages"]:
            after, received_at = entry["cursor"], entry["received_at"]
            with self.lock:
                reply = None if entry["sender_revoked"] else self.awaited[channel].pop(entry["meta"].get("reply"), None)
            if reply:
                reply.set_result(entry)
            elif "reply" in entry["meta"] and received_at:
                age = parsedate_to_datetime(answer.headers["Date"]) - datetime.fromisoformat(received_at)
                abandoned += [entry["id"]] * (age > ABANDONED_AFTER)
        if abandoned:
            self.transport.call("POST", "/v1/collect", {}, {"ids": abandoned, "rejected": "nobody waited for it"})
        return after
