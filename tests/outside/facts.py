"""A history, indexed by message."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from math import inf

from history import (
    NO_ANSWER,
    Audit,
    Call,
    Cancel,
    Claim,
    Collect,
    Entry,
    Fault,
    History,
    Listing,
    Part,
    Read,
    Report,
    Send,
)

RELINK_S = 10
MOST_FORGETFUL = 24  # With a third of the 72 relays struck, an office must still hear of its rollback.


@dataclass
class Message:
    id: str
    sender: str
    part: Part
    position: int  # In its batch.
    attempts: list[Send]
    accepted_by: float = inf  # When a 202 first named this id.
    reports: list[Report] = field(default_factory=list)
    cancels: list[Cancel] = field(default_factory=list)
    shown: list[tuple[Listing, Entry]] = field(default_factory=list)
    claims: list[tuple[Claim, Entry]] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    collects: list[Collect] = field(default_factory=list)
    audits: list[Audit] = field(default_factory=list)

    @property
    def first_tried(self) -> float:
        return self.attempts[0].start

    @property
    def final(self) -> Report | None:
        return next((report for report in self.reports if report.final), None)

    @property
    def was_read(self) -> bool:
        return any(read.status == 200 for read in self.reads)

    def shown_by(self, time: float) -> bool:
        return any(listing.end < time for listing, _ in self.shown)

    def collect_began_by(self, time: float) -> bool:
        return any(collect.start < time for collect in self.collects)

    def claim_began_by(self, time: float) -> bool:
        return any(claim.start < time for claim, _ in self.claims)

    def cancel_began_by(self, time: float) -> bool:
        return any(cancel.start < time for cancel in self.cancels)

    def __str__(self) -> str:
        return f"{self.id} ({self.part.name} to {self.part.to})"


class Facts:
    def __init__(self, history: History) -> None:
        self.history = history
        self.sends = sorted(history.sends, key=lambda send: send.start)
        self.listings = sorted((each for each in history.listings if each.status == 200), key=lambda each: each.start)
        self.rollbacks = [fault for fault in history.faults if fault.kind == "rollback"]
        self.faults_of: dict[str, list[Fault]] = defaultdict(list)
        for fault in history.faults:
            self.faults_of[fault.office].append(fault)
        self.unanswered_claims = [claim for claim in history.claims if claim.status == NO_ANSWER]
        self.slow_claims = [claim for claim in history.claims if self._outlasted_its_lease_at_a_fault(claim)]
        self.attempts: dict[str, list[Send]] = defaultdict(list)
        self.by_id: dict[str, Message] = {}
        self._index_sends()
        self._index_answers()
        self.messages = list(self.by_id.values())
        self.by_pair: dict[tuple[str, str], list[Message]] = defaultdict(list)
        for message in self.messages:
            self.by_pair[message.sender, message.part.to].append(message)

    def _outlasted_its_lease_at_a_fault(self, claim: Claim) -> bool:
        struck = (fault for fault in self.faults_of[claim.office] if fault.node != claim.office)
        is_slow = claim.status > NO_ANSWER and claim.start + claim.lease_s < claim.end
        return is_slow and any(fault.start < claim.end and claim.start < fault.end for fault in struck)

    def _message(self, message_id: str, name: str) -> Message:
        if message_id not in self.by_id:
            send = self.attempts[name][0]
            position = [part.name for part in send.parts].index(name)
            self.by_id[message_id] = Message(
                message_id, send.office, send.parts[position], position, self.attempts[name]
            )
        return self.by_id[message_id]

    def _index_sends(self) -> None:
        for send in self.sends:
            for part in send.parts:
                self.attempts[part.name].append(send)
            for part, message_id in zip(send.parts, send.ids, strict=False):
                message = self._message(message_id, part.name)
                message.accepted_by = min(message.accepted_by, send.end)

    def _index_answers(self) -> None:
        for listing, entry in self.entries():
            if entry.name in self.attempts:
                self._message(entry.id, entry.name).shown.append((listing, entry))
        for claim in sorted(self.history.claims, key=lambda claim: claim.end):
            for entry in (entry for entry in claim.entries if entry.name in self.attempts):
                self._message(entry.id, entry.name).claims.append((claim, entry))
        for report in sorted(self.history.reports, key=lambda report: report.end):
            if report.id in self.by_id and report.status in (200, 404):
                self.by_id[report.id].reports.append(report)
        for cancel in self.history.cancels:
            self.by_id[cancel.id].cancels.append(cancel)
        for read in self.history.reads:
            if read.id in self.by_id:
                self.by_id[read.id].reads.append(read)
        for collect in self.history.collects:
            for message_id in self.by_id.keys() & collect.ids:
                self.by_id[message_id].collects.append(collect)
        for audit in sorted(self.history.audits, key=lambda audit: audit.end):
            for message_id in self.by_id.keys() & audit.ledgers:
                self.by_id[message_id].audits.append(audit)

    def entries(self) -> Iterator[tuple[Listing, Entry]]:
        return ((listing, entry) for listing in self.listings for entry in listing.entries)

    def forgot(self, office: str, earliest: float, latest: float, now: float = inf) -> bool:
        """Could a rollback before `now` have undone what the office did between `earliest` and `latest`?"""
        return any(f.node == office and f.start <= latest and earliest <= f.end <= now for f in self.rollbacks)

    def sender_forgot(self, message: Message, now: float = inf) -> bool:
        return self.forgot(message.sender, message.first_tried, message.accepted_by, now)

    def recipient_forgot(self, message: Message, had_it_by: float = inf, now: float = inf) -> bool:
        return self.forgot(message.part.to, message.first_tried, had_it_by, now)

    def both_forgot(self, message: Message, listing: Call, now: float) -> bool:
        """By `now`, both its offices have gone back to before this listing of it."""
        ends = (message.sender, message.part.to)
        return all(self.forgot(office, message.first_tried, listing.end, now) for office in ends)

    def may_miss_a_copy(self, office: str, since: float, done_by: float, now: float) -> bool:
        """Its folder was copied back by hand to before `done_by`, and its relays may have forgotten the lost starts."""
        if not any(copy.end <= now for copy in self.during("copy_back", office, since, done_by)):
            return False
        # A relay that has restarted, or is paused or late, hears of a start only with the office's next link.
        earliest = since - RELINK_S
        faults = (f for f in self.history.faults if f.kind in ("down", "pause") and f.node.startswith("relay-"))
        struck = {fault.node for fault in faults if earliest <= fault.end and fault.start <= now}
        return len(struck) > MOST_FORGETFUL or bool(self.during("release", office, earliest, now))

    def both_forgot_unawares(self, message: Message, listing: Call, now: float) -> bool:
        """Both have gone back, and one may not know it. If both know, the sender marks its older mail."""
        ends = (message.sender, message.part.to)
        may_miss = any(self.may_miss_a_copy(office, message.first_tried, listing.end, now) for office in ends)
        may_miss |= bool(self.during("release", message.sender, message.first_tried, now))
        return may_miss and self.both_forgot(message, listing, now)

    def recipient_revived(self, message: Message, had_it_by: float, now: float) -> bool:
        """Since `had_it_by`, the recipient has gone over to an abandoned copy that may hold the message."""
        revivals = (f for f in self.history.faults if f.kind == "revival" and f.node == message.part.to)
        return any(message.first_tried <= f.start <= had_it_by <= f.end <= now for f in revivals)

    def mailbox_may_repeat(self, message: Message, settled_by: float, now: float) -> bool:
        """Its recipient has a mailbox, and may not have noticed going back to before `settled_by`."""
        to, sent = message.part.to, message.first_tried
        return self.may_miss_a_copy(to, sent, settled_by, now) and bool(self.during("mailbox", to, 0, now))

    def starts(self, office: str, earliest: float, latest: float) -> list[float]:
        """An outage gives the first and the last moment at which it may have restarted the office."""
        outages = self.during("outage", office, earliest, latest)
        bounds = [at for outage in outages for at in (max(outage.start, earliest), min(outage.end, latest))]
        return self.sure_starts(office, earliest, latest) + bounds

    def sure_starts(self, office: str, earliest: float, latest: float) -> list[float]:
        restarts = (f for f in self.faults_of[office] if (f.node, f.kind) == (office, "restart"))
        return [restart.end for restart in restarts if earliest <= restart.end <= latest]

    def during(self, kind: str, office: str, earliest: float, latest: float) -> list[Fault]:
        """Of the office or its members."""
        return [f for f in self.faults_of[office] if f.kind == kind and f.start <= latest and earliest <= f.end]

    def clean_stop_before(self, office: str, start: float) -> float | None:
        """When the run before this start ended, if it stopped cleanly and its disk was left alone."""
        kinds = ("clean_stop", "restart", "outage", "rollback")
        earlier = (f for f in self.faults_of[office] if f.node == office and f.kind in kinds and f.end < start)
        last = max(earlier, key=lambda fault: fault.end, default=None)
        return last.end if last and last.kind == "clean_stop" else None

    def crashes(self, office: str, earliest: float, latest: float) -> list[float]:
        """The starts that followed no clean stop."""
        return [at for at in self.starts(office, earliest, latest) if self.clean_stop_before(office, at) is None]

    def restarted(self, office: str, earliest: float, latest: float) -> bool:
        return bool(self.starts(office, earliest, latest))
