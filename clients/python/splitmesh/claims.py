"""A worker's loop: claim, keep the lease, hand over, and then collect or put off."""

import logging
import secrets
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from itertools import groupby

from .errors import UNAVAILABLE, Error, Rejected
from .receiving import Entry, Message, with_bodies
from .transport import WAIT_S, Transport

log = logging.getLogger("splitmesh")

# A claim is sized to take about this long, so that other workers get their turn and a crash repeats little.
CLAIM_S, LARGEST_CLAIM = 1, 2048
LONGEST_DELAY_S = 60
OLD_PIECE = "application/vnd.splitmesh.piece"


@dataclass
class Outcome:
    rejection: str | None = None
    reply: Future[str] | None = None
    """It must be accepted before the message is collected."""


@dataclass
class Worker:
    transport: Transport
    handle: Callable[[Message], Outcome]
    channel: str | None
    lease_s: float
    revoked_too: bool
    stop: threading.Event

    def run(self) -> None:
        limit = 1
        while not self.stop.is_set():
            query = {"channel": self.channel, "limit": limit, "lease_s": self.lease_s, "wait_s": WAIT_S}
            key = {"Idempotency-Key": secrets.token_hex(16)}
            try:
                if entries := self.transport.call("POST", "/v1/inbox/claim", query, None, key).json()["messages"]:
                    began = time.monotonic()
                    Claim(self, entries).work()
                    can_take = len(entries) * CLAIM_S / (time.monotonic() - began)
                    limit = max(1, min(int(can_take), 4 * limit, LARGEST_CLAIM))
            except Error as error:
                if error.code != UNAVAILABLE and error.status < 500:
                    raise
                log.warning("will try again: %s", error)
                self.stop.wait(1)


def queue_of(entry: Entry) -> tuple[str, str]:
    return entry["from"], entry["channel"]


class Claim:
    def __init__(self, worker: Worker, entries: list[Entry]) -> None:
        self.worker, self.call, self.entries, self.id = worker, worker.transport.call, entries, entries[0]["claim"]
        self.held_until, self.ended = time.monotonic() + worker.lease_s, threading.Event()
        self.handled: list[tuple[Entry, Outcome]] = []
        self.put_off: dict[tuple[str, str], Entry] = {}
        self.left = {entry["id"]: entry for entry in entries}

    def work(self) -> None:
        threading.Thread(target=self.keep_lease, name="splitmesh-lease", daemon=True).start()
        end = time.monotonic() + 4 * CLAIM_S
        try:
            for entry, message in with_bodies(self.worker.transport, self.entries):
                now = time.monotonic()
                if self.worker.stop.is_set() or now >= self.held_until or self.handled and now >= end:
                    break
                if queue_of(entry) not in self.put_off:
                    self.hand_over(entry, message)
        finally:
            try:
                self.collect()
                self.release()
            finally:
                self.ended.set()

    def keep_lease(self) -> None:
        while not self.ended.wait(self.worker.lease_s / 3):
            asked = time.monotonic()
            try:
                self.call("POST", "/v1/inbox/extend", {"claim": self.id, "lease_s": self.worker.lease_s})
            except Error:
                self.held_until = 0
                return
            self.held_until = asked + self.worker.lease_s

    def hand_over(self, entry: Entry, message: Message | None) -> None:
        if message is None or (message.content_type or "").split(";")[0] == OLD_PIECE:
            self.fail(entry, "it is not whole")
        elif entry["sender_revoked"] and not self.worker.revoked_too:
            self.fail(entry, "its sender's key is revoked, so a person must look at it")
        else:
            try:
                self.handled.append((entry, self.worker.handle(message)))
            except Rejected as rejected:
                self.handled.append((entry, Outcome(rejected.reason())))
            except Exception as error:
                self.fail(entry, "its handler failed", error)

    def fail(self, entry: Entry, why: str, cause: BaseException | None = None) -> None:
        log.warning("%s waits, with its sender's later mail on that channel: %s", entry["id"], why, exc_info=cause)
        self.put_off[queue_of(entry)] = entry

    def collect(self) -> None:
        done, unanswered = [], set()
        for entry, outcome in self.handled:
            error = outcome.reply and outcome.reply.exception()
            # A conflict says that an earlier attempt has replied.
            if error and getattr(error, "code", None) != "idempotency_conflict" and queue_of(entry) not in unanswered:
                unanswered.add(queue_of(entry))
                self.fail(entry, "its reply was not accepted", error)
            if queue_of(entry) not in unanswered:
                done.append((outcome.rejection, self.left.pop(entry["id"])["id"]))
        for rejection, alike in groupby(done, lambda it: it[0]):
            body = {"ids": [id for _, id in alike], "claim": self.id} | ({"rejected": rejection} if rejection else {})
            try:
                self.call("POST", "/v1/collect", {}, body)
            except Error as error:
                if error.status != 409:
                    raise
                log.warning("a lease has lapsed, and another worker has taken its mail")

    def release(self) -> None:
        for entry in self.put_off.values():
            delay_s = min(entry["attempts"] ** 2, LONGEST_DELAY_S)
            self.call("POST", "/v1/inbox/release", {"claim": self.id, "delay_s": delay_s}, {"ids": [entry["id"]]})
        if ids := [id for id, entry in self.left.items() if queue_of(entry) not in self.put_off]:
            self.call("POST", "/v1/inbox/release", {"claim": self.id}, {"ids": ids})
