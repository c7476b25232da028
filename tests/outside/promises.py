"""The promises, each as a function that yields its breaches. docs/internals/outside-check.md gives their sources."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import combinations, pairwise, permutations
from math import inf
from statistics import median

from clients import JOBS, LAST
from facts import Facts, Message
from history import (
    CUT_SHORT,
    NO_ANSWER,
    NO_SERVICE,
    NOT_SENT,
    TIMED_OUT,
    Call,
    Claim,
    Fault,
    File,
    History,
    Release,
    Report,
    Send,
    Stretch,
)
from streams import PULSE
from waits import answer_waits, clear_waits, receipt_waits, times_past_deadline

Breaches = Iterator[str]
ARRIVED = ("delivered", "collected")
MOVING = {"waiting", "sending", "held", "overdue", "delivered", "collected", "failed"}
MAY_FOLLOW = {
    "waiting": MOVING,
    "sending": MOVING,
    "held": MOVING,
    "overdue": {"overdue", "delivered", "collected", "failed"},
    "delivered": {"delivered", "collected"},
    "collected": {"collected"},
    "failed": {"failed"},
    "unknown": {"unknown"},
}
ADMITTED = "admitted in the manual: "
OWN_ROLLBACK = ("store_replaced", "outbox_lost", "outbox_rolled_back", "inbox_rolled_back")
PEERS_ROLLBACK = ("sender_replaced", "recipient_rolled_back")
TWINS = ("standing_down", "twin_started", "taking_over")
NEVER_WARRANTED = ("damaged", "undecodable", "muted", "junk_flood", "wrong_relay", "relay_shunned", "roster_refused")
DEATHS = ("kill", "stop_cleanly", "freeze", "isolate")
NOTICE_S = 1  # A running office must know of closed links by then.
ADMIT_S = 2.5  # And must say by then that it has no plan.
DEADLINE_S = 10
BACKUP_S = 5
QUEUES_KEPT = 64  # A recipient forgets none of a sender's queues until it has more.
CLOCK_S = 1  # An office's times are those of its relays, which it reads over the network.


def is_breach(finding: str) -> bool:
    """An admitted finding goes beyond the rules' plain words, but the manual warns of it. It is shown, and passes."""
    return not finding.startswith(ADMITTED)


def needless_mark(facts: Facts, message: Message, mark: str, time: float) -> Breaches:
    """Only a crash while it was under way leaves a message in doubt."""
    crashes = facts.crashes(message.part.to, 0, time)
    if not crashes or has_met(facts, message, max(crashes)):
        starts = facts.crashes(message.sender, message.first_tried, time)
        if all(remembers_contact(facts, message.sender, message.part.to, start) for start in starts):
            yield f"{message} is marked {mark}, though it was under way in no crash"


def has_met(facts: Facts, message: Message, start: float) -> bool:
    """Before `message` was sent, its sender had got another through to the recipient's run that began at `start`."""
    since = max([start, *facts.crashes(message.sender, 0, message.first_tried)])
    others = facts.by_pair[message.sender, message.part.to]
    return any(since < other.first_tried and other.shown_by(message.first_tried) for other in others)


def may_have_outlived_a_run(facts: Facts, message: Message, time: float) -> bool:
    """What is in the inbox at a start is marked, since the run before may have listed it."""
    to, sent = message.part.to, message.first_tried
    stops = (facts.clean_stop_before(to, start) or inf for start in facts.sure_starts(to, sent, time))
    return any(sent <= stop for stop in stops) or bool(facts.during("outage", to, sent, time))


def remembers_contact(facts: Facts, sender: str, recipient: str, start: float) -> bool:
    """The disk that the sender started from had seen a delivery, so it has a note of the recipient's run."""
    return any(
        report.state in ARRIVED and report.end < start and not facts.forgot(sender, report.start, report.end, start)
        for message in facts.by_pair[sender, recipient]
        for report in message.reports
    )


def may_stay_delivered(facts: Facts, final: Report) -> bool:
    """Its sender was restored to a copy that held it, its recipient can have forgotten it, and nobody follows it."""
    sent = facts.by_id[final.id].first_tried if final.id in facts.by_id else 0
    own = [fault for fault in facts.faults_of[final.office] if fault.node == final.office]
    # A live backup also holds what came just after its `start`.
    copies = (f for f in own if f.kind == "rollback" and f.start > 0 and sent <= min(f.start + BACKUP_S, f.end))
    is_let_go = any(f.kind == "emptied" and copy.end < f.end for copy in copies for f in own)
    return final.state == "delivered" and is_let_go and most_queues(facts, final.office, final.to or "") > QUEUES_KEPT


def most_queues(facts: Facts, sender: str, recipient: str) -> int:
    """Each start of a sender has its own for each channel and priority. Files and parcels are in no record."""
    messages = facts.by_pair[sender, recipient]
    queues = {(message.id.rpartition("-")[0], message.part.channel, message.part.priority) for message in messages}
    carries_parcels = any(facts.during("holds_mail", office, 0, inf) for office in (sender, recipient))
    return len(queues) + (1 + 3 * carries_parcels) * (1 + len(facts.starts(sender, 0, inf)))


def drops_spares(facts: Facts, sender: str, since: float) -> bool:
    """Its copies of delivered mail may then have given way."""
    return bool(facts.during("drops_spares", sender, since, inf))


def can_be_sent_again(facts: Facts, message: Message) -> bool:
    """Its sender keeps its spares, never gave it up, and has not gone back to before it sent later mail."""
    is_given_up = message.part.deadline_s is not None or message.cancels
    went_back = facts.forgot(message.sender, message.first_tried, inf)
    return not (is_given_up or went_back or drops_spares(facts, message.sender, message.first_tried))


def nothing_lost(facts: Facts) -> Breaches:
    for message in facts.messages:
        final = message.final
        for report in message.reports:
            if report.state == "unknown" and not facts.sender_forgot(message, report.end):
                yield f"{message} was unknown to its sender at {report.end:.2f}"
        if final is None:
            if not facts.sender_forgot(message):
                yield f"{message} is missing from its sender's last list"
        elif final.reason == "lost_by_recipient":
            if not facts.recipient_forgot(message):
                yield f"{message} is reported lost by a recipient that lost nothing"
            elif can_be_sent_again(facts, message):
                yield f"{message} is reported lost, though its sender could have sent it again"
        elif final.state in ARRIVED and not message.was_read:
            admitted = may_stay_delivered(facts, final) and facts.recipient_forgot(message)
            yield f"{ADMITTED * admitted}{message} ended {final.state}, but could never be read"


def once(facts: Facts) -> Breaches:
    for message in facts.messages:
        for collect in (collect for collect in message.collects if collect.status == 204):
            # A rollback since the last listing may have left nothing to collect.
            listed = max((listing.start for listing, _ in message.shown if listing.end <= collect.start), default=0)
            for listing, _ in [*message.shown, *message.claims]:
                if listing.start > collect.end and not facts.forgot(collect.office, listed, collect.end, listing.end):
                    yield f"{message} was collected at {collect.end:.2f} and listed at {listing.end:.2f}"
    for listing in facts.listings:
        if len({entry.id for entry in listing.entries}) < len(listing.entries):
            yield f"{listing.office} listed a message twice at {listing.end:.2f}"


def same_bytes(facts: Facts) -> Breaches:
    claimed = [(claim, entry) for claim in facts.history.claims for entry in claim.entries]
    for listing, entry in [*facts.entries(), *claimed]:
        message = facts.by_id.get(entry.id)
        got = (entry.sender, listing.office, entry.name, entry.size, entry.content_type)
        if message is None:
            yield f"{listing.office} listed {entry}, which nobody sent"
        elif got != (message.sender, message.part.to, message.part.name, message.part.size, message.part.content_type):
            yield f"{message} was listed as {got}"
        elif (entry.channel, entry.priority) != (message.part.channel, message.part.priority):
            yield f"{message} was listed in {entry.channel}, as {entry.priority}"
        elif entry.subject != message.part.subject or entry.alarm:
            yield f"{message} was listed with the subject {entry.subject}, or as damaged or revoked"
    for message in facts.messages:
        if any(read.status == 200 and read.sha256 != message.part.sha256 for read in message.reads):
            yield f"{message} was read with other bytes"


def times(facts: Facts) -> Breaches:
    for message in facts.messages:
        earliest = message.first_tried - CLOCK_S
        for listing, entry in message.shown:
            if entry.sent_at is None or entry.received_at is None:
                yield f"{message} was listed without its times"
            elif not earliest <= entry.sent_at <= min(message.accepted_by, listing.end) + CLOCK_S:
                yield f"{message} was sent at {message.first_tried:.2f}, not at {entry.sent_at:.2f}"
            elif not earliest <= entry.received_at <= listing.end + CLOCK_S:
                yield f"{message} was listed at {listing.end:.2f} as received at {entry.received_at:.2f}"


def cap(facts: Facts) -> Breaches:
    for message in facts.messages:
        keyed: Report | None = None
        for report in message.reports:
            if report.exposure and report.exposure[2] > report.exposure[0]:
                yield f"{message} has z, k and worst coalition {report.exposure}"
            changed = keyed and keyed.end < report.start and keyed.exposure != report.exposure
            if keyed and changed and not facts.forgot(message.sender, message.first_tried, keyed.end, report.end):
                yield f"{message} was keyed as {keyed.exposure}, and at {report.end:.2f} as {report.exposure}"
            keyed = report if report.exposure else keyed
        for old, new in pairwise(message.audits):
            same = old.ledgers[message.id] == new.ledgers[message.id]
            if not same and not facts.forgot(message.sender, message.first_tried, old.end, new.end):
                yield f"{message} had another ledger at {new.end:.2f} than at {old.end:.2f}"


def history_keeps(facts: Facts) -> Breaches:
    for message in facts.messages:
        for report in (report for report in message.reports if report.status == 200):
            if (report.to, report.size) != (message.part.to, message.part.size):
                yield f"{message} was reported as {report.size} bytes to {report.to}"
        for old, new in pairwise(report for report in message.reports if report.state == "failed"):
            changed = (old.reason, old.maybe_delivered) != (new.reason, new.maybe_delivered)
            if changed and not facts.forgot(message.sender, message.first_tried, old.end, new.end):
                yield f"{message} had failed as {old.reason}, and that record changed by {new.end:.2f}"
        if message.final and message.final.exposure and not any(audit.final for audit in message.audits):
            yield f"{message} was keyed, and is missing from its sender's last audit"


def sent_before(first: Message, second: Message) -> bool:
    if first.attempts[0] is not second.attempts[0]:
        return first.accepted_by < second.first_tried
    # A batch that its sender forgot and accepted afresh has two sets of ids.
    together = any(first.id in send.ids and second.id in send.ids for send in first.attempts)
    return first.position < second.position and (together or len(first.attempts) == 1)


def order(facts: Facts) -> Breaches:
    """In each channel and priority: of first showings, and again of all that is shown between two rollbacks."""
    streams: dict[tuple[str, str, str, str, int | None], dict[str, float]] = defaultdict(dict)
    for listing, entry in facts.entries():
        disk = sum(fault.node == listing.office and fault.end < listing.end for fault in facts.rollbacks)
        unsure = facts.forgot(listing.office, listing.start, inf, listing.end)
        for span in [None] if unsure else [None, disk]:
            if entry.id in facts.by_id:
                key = (entry.sender, listing.office, entry.channel, entry.priority, span)
                streams[key].setdefault(entry.id, listing.end)
    for (*_, span), stream in streams.items():
        ahead: Message | None = None
        for message_id, shown in stream.items():
            message = facts.by_id[message_id]
            if ahead and sent_before(message, ahead):
                overtaken = stream[ahead.id]
                admitted = span is None and neither_can_tell(facts, message, ahead, overtaken, shown)
                yield f"{ADMITTED * admitted}{message} was sent before {ahead}, and shown after it"
            elif ahead is None or message.first_tried >= ahead.first_tried:
                ahead = message


def restores_of(facts: Facts, late: Message, ahead: Message, overtaken: float, shown: float) -> list[Fault]:
    """The restores of the sender that can have brought `late` back after `ahead` was sent."""
    # A live backup also holds what came just after its `start`, so only the showing proves that it held `late`.
    return [
        fault
        for fault in facts.rollbacks
        if fault.node == late.sender and 0 < fault.start <= overtaken and ahead.first_tried <= fault.end <= shown
    ]


def neither_can_tell(facts: Facts, late: Message, ahead: Message, overtaken: float, shown: float) -> bool:
    """The sender had failed or lost `late`, a restore brought it back, and the recipient has forgotten `ahead`."""
    told = min((report.end for report in late.reports if report.state in ("overdue", "failed")), default=inf)
    # One that arrived in spite of that is owed again, so a copy from then on brings it back too.
    arrived = min((report.end for report in late.reports if report.state == "delivered"), default=inf)
    restores = restores_of(facts, late, ahead, overtaken, shown)
    restored = any(restore.start < told or told < arrived < restore.start for restore in restores)
    revived = restored or facts.recipient_revived(late, overtaken, shown)
    dropped = was_given_up(late, overtaken) or facts.sender_forgot(late, overtaken)
    return dropped and revived and facts.forgot(ahead.part.to, ahead.shown[0][0].start, overtaken, shown)


def was_given_up(message: Message, time: float) -> bool:
    return not message.shown_by(time) and (message.part.deadline_s is not None or message.cancel_began_by(time))


def must_know_by(facts: Facts, office: str, starved: Fault) -> float:
    """A plan is judged on what its sender knows: from when it says that it cannot send, or has had time to notice."""
    own = [fault for fault in facts.faults_of[office] if starved.start <= fault.end]
    deaf = (fault for fault in own if fault.kind in ("pause", "cut") and fault.start < starved.start + NOTICE_S)
    awake = max((fault.end for fault in deaf), default=starved.start)
    return min([awake + NOTICE_S, *(fault.end for fault in own if fault.kind == "cannot_send")])


def never_weaker(facts: Facts) -> Breaches:
    for fault in (fault for fault in facts.history.faults if fault.kind == "starved"):
        known = {office: must_know_by(facts, office, fault) for office in {send.office for send in facts.sends}}
        for message in facts.messages:
            inside = known[message.sender] < message.first_tried and message.shown_by(fault.end)
            if inside and message.sender != message.part.to:
                yield f"{message} crossed while no safe plan existed"
    for said in (fault for fault in facts.history.faults if fault.kind == "can_send"):
        deaf = (f for f in facts.faults_of[said.node] if f.kind in ("pause", "cut") and f.start < said.end)
        if said.end > max([said.start, *(fault.end for fault in deaf)]) + ADMIT_S:
            yield f"{said.node} said at {said.end:.2f} that it could send, with no safe plan since {said.start:.2f}"


def failed_excludes_delivered(facts: Facts) -> Breaches:
    for message in facts.messages:
        for report in (report for report in message.reports if report.state == "failed"):
            for listing, _ in [*message.shown, *message.claims]:
                if facts.forgot(message.sender, report.start, report.end, listing.end):
                    continue
                if not report.maybe_delivered or listing.start > report.end:
                    admitted = report.maybe_delivered and facts.recipient_revived(message, report.end, listing.end)
                    admitted |= listing.end < report.start and facts.both_forgot_unawares(message, listing, report.end)
                    admitted |= facts.mailbox_may_repeat(message, report.end, listing.end)
                    times = f"failed at {report.end:.2f}, and listed at {listing.end:.2f}"
                    yield f"{ADMITTED * admitted}{message} was {times}"
                    break


def failures_have_causes(facts: Facts) -> Breaches:
    for message in facts.messages:
        for report in (report for report in message.reports if report.state in ("failed", "overdue")):
            causes = {
                "deadline": message.first_tried + (message.part.deadline_s or inf) <= report.end,
                "cancelled": message.cancel_began_by(report.end),
                "superseded": facts.forgot(message.sender, message.first_tried, inf, report.end),
            }
            if not causes.get(report.reason or ""):
                yield f"{message} was {report.state} as {report.reason}, without that cause"
            if report.maybe_delivered:
                yield from needless_mark(facts, message, "maybe_delivered", report.end)


def states_go_forward(facts: Facts) -> Breaches:
    for message in facts.messages:
        for old, new in pairwise(message.reports):
            backward = old.end < new.start and new.state not in MAY_FOLLOW[old.state]
            if backward and not facts.forgot(message.sender, old.start, old.end, new.end):
                yield f"{message} went from {old.state} to {new.state} at {new.end:.2f}"


def states_are_true(facts: Facts) -> Breaches:
    whole = [listing for listing in facts.listings if listing.to_the_end]
    for message in facts.messages:
        if any(each.state == "collected" and not message.collect_began_by(each.end) for each in message.reports):
            yield f"{message} was called collected before anyone collected it"
        report = next((report for report in message.reports if report.state in ARRIVED), None)
        due = report and next((x for x in whole if x.start > report.end and x.office == message.part.to), None)
        if report and due and not facts.recipient_forgot(message, report.end, due.end):
            if not message.shown or message.shown[0][0].start > due.start:
                yield f"{message} was delivered by {report.end:.2f}, but not listed by {due.end:.2f}"


def inbox_keeps(facts: Facts) -> Breaches:
    whole = [listing for listing in facts.listings if listing.to_the_end and not listing.after_cursor]
    for message in (message for message in facts.messages if message.shown):
        first, showing = message.shown[0][0], {id(listing) for listing, _ in message.shown}
        misses: list[Call] = [read for read in message.reads if read.status == 404]
        misses += [x for x in whole if x.office == first.office and x.start > first.end and id(x) not in showing]
        for miss in (miss for miss in misses if not message.collect_began_by(miss.end)):
            last = max((listing for listing, _ in message.shown if listing.end <= miss.start), key=lambda x: x.start)
            if not facts.forgot(miss.office, last.start, last.end, miss.end):
                yield f"{message} had left the inbox uncollected at {miss.end:.2f}"


def redelivered(facts: Facts) -> Breaches:
    for message in facts.messages:
        for listing, entry in message.shown:
            if not entry.redelivered and facts.sure_starts(listing.office, message.shown[0][0].end, listing.start):
                admitted = facts.both_forgot_unawares(message, message.shown[0][0], listing.end)
                admitted |= facts.mailbox_may_repeat(message, message.shown[0][0].end, listing.end)
                yield f"{ADMITTED * admitted}{message} was listed by an earlier run, and unmarked at {listing.end:.2f}"
            if entry.redelivered and not message.claim_began_by(listing.end):
                yield from needless_redelivered(facts, message, listing.end)
        for claim, entry in message.claims:
            others = [other for other, _ in message.claims if other is not claim]
            if not entry.redelivered and (earlier := next((x for x in others if x.end < claim.start), None)):
                admitted = facts.both_forgot_unawares(message, earlier, claim.end)
                admitted |= facts.mailbox_may_repeat(message, earlier.end, claim.end)
                yield f"{ADMITTED * admitted}{message} was claimed again at {claim.end:.2f}, and unmarked"
            if entry.redelivered and not any(other.start < claim.end for other in others):
                yield from needless_redelivered(facts, message, claim.end)


def unseen_leases(facts: Facts, message: Message) -> list[Claim]:
    """The claims that may have held it, and did not show it.

    The answer was lost. Or, during a member's fault, the lease lapsed and another claim took it before the answer left.
    """
    shown = [claim for claim, _ in message.claims]

    def was_overtaken(slow: Claim) -> bool:
        lapsed = max(slow.start, message.first_tried) + slow.lease_s
        is_taken = any(lapsed <= other.end and other.start < slow.end for other in shown)
        return lapsed < slow.end and is_taken and all(slow is not other for other in shown)

    unseen = facts.unanswered_claims + list(filter(was_overtaken, facts.slow_claims))
    return [claim for claim in unseen if claim.office == message.part.to and message.first_tried <= claim.end]


def needless_redelivered(facts: Facts, message: Message, time: float) -> Breaches:
    if message.part.channel == JOBS and any(claim.start <= time for claim in unseen_leases(facts, message)):
        return
    if not may_have_outlived_a_run(facts, message, time):
        yield from needless_mark(facts, message, "redelivered", time)


def may_follow(facts: Facts, first: Claim, second: Claim, sender: str) -> bool:
    """`first` can have come first, and let go of the sender's channel in time."""
    held = (facts.by_id[entry.id] for entry in first.entries if entry.sender == sender and entry.id in facts.by_id)
    return first.start < second.end and (
        first.start + first.lease_s <= second.end
        or facts.restarted(first.office, first.start, second.end)
        or all(message.collect_began_by(second.end) for message in held)
        or any(was_released(first, release, second.end) for release in facts.history.releases)
    )


def was_released(claim: Claim, release: Release, time: float) -> bool:
    """A release that is slow to arrive ends no later lease, since that has more attempts."""
    is_timely = release.office == claim.office and claim.start < release.end and release.start < time
    return is_timely and any(entry.id in release.ids and entry.attempts == release.attempts for entry in claim.entries)


def claims(facts: Facts) -> Breaches:
    """One claim at a time holds a sender's channel, and takes it in the inbox's order."""
    holders: dict[tuple[str, str], list[Claim]] = defaultdict(list)
    for claim in facts.history.claims:
        for sender in {entry.sender for entry in claim.entries}:
            holders[claim.office, sender].append(claim)
    for (office, sender), held in holders.items():
        for one, other in combinations(held, 2):
            if not may_follow(facts, one, other, sender) and not may_follow(facts, other, one, sender):
                yield f"{office} gave mail of {sender} to two claims, at {one.end:.2f} and {other.end:.2f}"
    for listing in facts.listings:
        last: dict[tuple[str, str, str], Message] = {}
        for entry in (entry for entry in listing.entries if entry.id in facts.by_id):
            stream, message = (entry.sender, entry.channel, entry.priority), facts.by_id[entry.id]
            before, last[stream] = last.get(stream), message
            for claim, mine in message.claims:
                span = (min(listing.start, claim.start), max(listing.end, claim.end))
                if before and not before.collect_began_by(claim.end) and not facts.restarted(claim.office, *span):
                    if before.id not in (each.id for each in claim.entries[: claim.entries.index(mine)]):
                        yield f"{message} was claimed at {claim.end:.2f}, ahead of {before}"


def attempts(facts: Facts) -> Breaches:
    """A claimed entry counts the claims that have held it, its own included. A restart may forget them."""
    for message in facts.messages:
        lost = unseen_leases(facts, message) if message.claims else []
        for claim, entry in message.claims:
            earlier = [other for other, _ in message.claims if other.end < claim.start]
            least = 1 + sum(not facts.restarted(claim.office, other.start, claim.end) for other in earlier)
            possible = [other for other, _ in message.claims] + lost
            most = sum(other.start < claim.end for other in possible)
            if entry.attempts is None or not least <= entry.attempts <= most:
                yield f"{message} had {entry.attempts} attempts at {claim.end:.2f}, not {least} to {most}"


def parts(facts: Facts) -> Breaches:
    """A sender has one part of any number, everywhere, and the parts together are the inbox."""
    sweeps = [sweep for sweep in facts.history.sweeps if sweep.status == 200]
    seen = [(who, len(s.parts), at) for s in sweeps for at, part in enumerate(s.parts) for who in part.values()]
    seen += [(entry.sender, c.part[1], c.part[0]) for c in facts.history.claims if c.part for entry in c.entries]
    part_of: dict[tuple[str, int], int] = {}
    for sender, count, part in dict.fromkeys(seen):
        if part_of.setdefault((sender, count), part) != part:
            yield f"mail of {sender} was in parts {part_of[sender, count]} and {part} of {count}"
    for sweep in sweeps:
        listed = {message for part in sweep.parts for message in part}
        for message in (m for m in facts.messages if m.part.to == sweep.office and m.shown_by(sweep.start)):
            if facts.forgot(sweep.office, message.first_tried, inf, sweep.end):
                continue
            if message.id not in listed and not message.collect_began_by(sweep.end):
                yield f"{message} was in none of {len(sweep.parts)} parts at {sweep.end:.2f}"
            if message.id in listed and any(c.status == 204 and c.end < sweep.start for c in message.collects):
                yield f"{message} had been collected, and was in a part at {sweep.end:.2f}"


def scopes(facts: Facts) -> Breaches:
    for claim in facts.history.claims:
        if any(entry.channel != JOBS for entry in claim.entries):
            yield f"{claim.office} let a token claim another channel at {claim.end:.2f}"
    for call in facts.history.out_of_scope:
        # Collecting is safe to repeat, so a message that has gone may give 204. `inbox_keeps` sees one that had not.
        if call.status not in (*NO_SERVICE, 204, 403, 404):
            yield f"{call.office} gave {call.status} to a token for another channel at {call.end:.2f}"


def was_struck(facts: Facts, recv: File) -> bool:
    """It failed, during a fault of its office. It may then have saved a file and not collected it."""
    faults = (f for f in facts.faults_of[recv.office] if f.kind not in ("tight", "drops_spares", "release"))
    return bool(recv.status) and any(f.start <= recv.end and recv.start <= f.end + NOTICE_S for f in faults)


def large_files(facts: Facts) -> Breaches:
    sent = {file.name: file for file in facts.history.files_sent}
    last_saved: dict[str, File] = {}
    firsts: dict[tuple[str, str], list[File]] = defaultdict(list)
    for saved in facts.history.files_saved:
        file = sent.get(saved.name)
        if file is None or (file.to, file.sha256) != (saved.to, saved.sha256):
            yield f"{saved.office} saved {saved.name}, which nobody sent it with those bytes"
        elif earlier := last_saved.get(file.name):
            is_excused = any(was_struck(facts, each) for each in (earlier, saved) if each.start <= earlier.end)
            if not is_excused and not facts.forgot(file.to, earlier.start, earlier.end, saved.end):
                yield f"{file.name} was saved twice"
        else:
            # Two `recv` that overlap leave no order between their files.
            pair = firsts[file.office, file.to]
            if any(file.start < sent[x.name].start and (x.end < saved.start or x.start == saved.start) for x in pair):
                yield f"{file.name} was saved after a later file"
            pair.append(saved)
        last_saved[saved.name] = saved
    for file in sent.values():
        losses = (report for report in facts.history.files_lost if report.id == file.id)
        is_lost = any(facts.forgot(file.to, file.start, inf, report.end) for report in losses)
        is_lost &= drops_spares(facts, file.office, file.start)
        if file.status or (file.name not in last_saved and not is_lost):
            yield f"{file.name} was sent to {file.to} with exit code {file.status}, or never saved"


def encrypted(facts: Facts) -> Breaches:
    for fault in (fault for fault in facts.history.faults if fault.kind == "plain_text"):
        yield f"{fault.node} had plain text on its disk or in a backup at {fault.end:.2f}"


def erased(facts: Facts) -> Breaches:
    for fault in (fault for fault in facts.history.faults if fault.kind == "residue"):
        office = fault.office.split()[0]
        admitted = " in arriving-" in fault.node and may_await_lost_mail(facts, office)
        yield f"{ADMITTED * admitted}{fault.node} was not erased, though its office held no mail"


def may_await_lost_mail(facts: Facts, office: str) -> bool:
    """A sender was rolled back with mail under way, and has written since only through a mailbox.

    What it had begun is kept for a day.
    """
    last_rollbacks = {fault.node: fault.end for fault in sorted(facts.rollbacks, key=lambda fault: fault.end)}
    for sender, at in last_rollbacks.items():
        since = [message.final for message in facts.by_pair[sender, office] if message.first_tried > at]
        before = (message for message in facts.by_pair[sender, office] if message.first_tried <= at)
        is_cut_short = any(not message.was_read or facts.recipient_forgot(message, now=at) for message in before)
        if sender != office and is_cut_short and since and not any(final and final.exposure for final in since):
            return bool(facts.during("mailbox", office, 0, inf))
    return False


def tokens(facts: Facts) -> Breaches:
    for use in facts.history.token_uses:
        # A rollback of the whole office suspends its tokens.
        is_suspended = use.status == 401 and facts.during("rollback", use.office, 0, use.end)
        if use.status not in (*NO_SERVICE, 401 if use.is_revoked else 200) and not is_suspended:
            yield f"{use.office} gave {use.status} to a {'revoked' if use.is_revoked else 'new'} token at {use.end:.2f}"


def warnings(facts: Facts) -> Breaches:
    """A warning of a rollback or a twin needs one, at the office that it blames."""
    for alert in facts.history.alerts:
        blamed = alert.message.split()[0] if alert.kind in PEERS_ROLLBACK else alert.office
        causes = {**dict.fromkeys(OWN_ROLLBACK + PEERS_ROLLBACK, "rollback"), **dict.fromkeys(TWINS, "twin")}
        jammers = [f.node for f in facts.history.faults if f.kind == "jamming" and f.start < alert.end]
        is_warranted = alert.kind == "relay_shunned" and any(f" {slot} " in alert.message for slot in jammers)
        if (
            alert.kind in NEVER_WARRANTED
            and not is_warranted
            or (alert.kind in causes and not facts.during(causes[alert.kind], blamed, 0, alert.end))
        ):
            yield f"{alert.office} warned of {alert.kind} by {alert.end:.2f}, without cause: {alert.message}"


def by_stream(stretches: list[Stretch]) -> dict[tuple[str, str, str], list[Stretch]]:
    grouped = defaultdict(list)
    for stretch in stretches:
        grouped[stretch.sender, stretch.to, stretch.channel].append(stretch)
    return grouped


def streams(facts: Facts) -> Breaches:
    """Each number is read once and in order. Neither end of a stream is ever rolled back."""
    sent, taken = by_stream(facts.history.streamed), by_stream(facts.history.taken)
    for stream in sorted(sent.keys() | taken.keys()):
        due = 0
        for stretch in taken[stream]:
            if stretch.first != due:
                yield f"{stream} gave number {stretch.first} at {stretch.end:.2f}, when {due} was due"
            due = stretch.first + stretch.count
        if due != (accepted := sum(stretch.count for stretch in sent[stream])):
            yield f"{stream} ended before number {due}, and {accepted} were accepted"


def added_waits(facts: Facts) -> list[tuple[float, Fault]]:
    """For each fault of a member: the longest that a pulse took from first try to reading, less the usual."""
    sent, taken = by_stream(facts.history.streamed), by_stream(facts.history.taken)
    pulses = []
    for stream in (stream for stream in sent if stream[2] == PULSE and taken[stream]):
        firsts = [stretch.first for stretch in taken[stream]]
        pulses += [(p, taken[stream][bisect_right(firsts, p.first) - 1].end) for p in sent[stream]]
    usual = median([read - pulse.start for pulse, read in pulses] or [0])
    waits = []
    for fault in (fault for fault in facts.history.faults if "#" in fault.node):
        hit = [(p, read) for p, read in pulses if fault.office in (p.sender, p.to) and p.start <= fault.end]
        if longest := max((read - pulse.start for pulse, read in hit if fault.start <= read), default=0):
            waits.append((longest - usual, fault))
    return waits


def failover(facts: Facts) -> Breaches:
    if (limit := facts.history.most_added_wait_s) is not None:
        deaths = [(wait, fault) for wait, fault in added_waits(facts) if fault.kind.split()[0] in DEATHS]
        if not deaths:
            yield "no death of a member was timed"
        for wait, fault in deaths:
            if wait > limit:
                yield f"{fault.kind} of {fault.node} at {fault.start:.2f} added {wait:.1f} s"


def mailboxes(facts: Facts) -> Breaches:
    """That the mail of offices on shifts settles, with its receipts, follows from `liveness`."""
    for message in facts.messages:
        held = next((report for report in message.reports if report.state == "held"), None)
        if held and not facts.during("mailbox", message.part.to, 0, held.end):
            yield f"{message} was held at {held.end:.2f}, though its recipient has no mailbox"
    for pair in permutations([fault.node for fault in facts.history.faults if fault.kind == "shifts"], 2):
        if not any(message.was_read for message in facts.by_pair[pair]):
            yield f"nothing went from {pair[0]} to {pair[1]}, which are never on together"


def cursors(facts: Facts) -> Breaches:
    """That a cursor skips nothing follows from `order` and `states_are_true`."""
    last: dict[str, tuple[float, set[str]]] = {}
    # A list from the start moves the reader's cursor back, also when it held only large files, which are not noted.
    for listing in (listing for listing in facts.listings if listing.entries or not listing.after_cursor):
        if listing.after_cursor and listing.office in last:
            start, ids = last[listing.office]
            if ids & {entry.id for entry in listing.entries} and not facts.restarted(
                listing.office, start, listing.end
            ):
                yield f"{listing.office} listed from before its cursor at {listing.end:.2f}"
        last[listing.office] = (listing.start, {entry.id for entry in listing.entries})


def idempotency(facts: Facts) -> Breaches:
    by_name = defaultdict(list)
    for message in facts.messages:
        by_name[message.part.name].append(message)
    for copies in by_name.values():
        copies.sort(key=lambda message: message.accepted_by)
        for one, other in pairwise(copies):
            if not facts.sender_forgot(one, other.accepted_by):
                yield f"{one} also has the id {other.id}"
    for send in facts.sends:
        for part, message_id in zip(send.parts, send.ids, strict=False):
            if facts.by_id[message_id].part.name != part.name:
                yield f"{part.name} was given the id of {facts.by_id[message_id]}"


def met_a_full_disk(facts: Facts, call: Call) -> bool:
    """Or an outbox that was made small, which only a send can meet."""
    kinds = ("full", "tight") if isinstance(call, Send) else ("full",)
    return call.status == 507 and any(facts.during(k, call.office, call.start - NOTICE_S, call.end) for k in kinds)


def refusals(facts: Facts) -> Breaches:
    first_use = {send.key: send for send in reversed(facts.sends)}
    for send in facts.sends:
        if send.must_refuse and send.status > NO_ANSWER and send.status not in (send.must_refuse, 503):
            if met_a_full_disk(facts, send):
                continue
            first = first_use[send.key]
            if send.must_refuse != 409 or not facts.forgot(send.office, first.start, first.end, send.end):
                yield f"{send.parts[-1].name} got {send.status}, not {send.must_refuse}"
    for message in facts.messages:
        if all(send.status in (CUT_SHORT, NOT_SENT) or send.status >= 400 for send in message.attempts):
            yield f"{message} was refused or cut short, yet delivered"


def batches(facts: Facts) -> Breaches:
    known = {message.part.name for message in facts.messages}
    for send in facts.sends:
        unreported = send.bulletin and not send.ids and facts.forgot(send.office, send.start, send.end)
        if send.status == 202 and len(set(send.ids)) != len(send.parts) and not unreported:
            yield f"the batch of {send.parts[0].name} got {len(set(send.ids))} ids for {len(send.parts)} parts"
        missing = [part.name for part in send.parts if part.name not in known and not part.deadline_s]
        begun = any(part.name in known for part in send.parts)
        if missing and begun and not facts.forgot(send.office, facts.attempts[missing[0]][0].start, inf):
            yield f"a batch was delivered without {missing}"


def cancels(facts: Facts) -> Breaches:
    for message in facts.messages:
        for cancel in message.cancels:
            if cancel.status == 200 and cancel.state not in ("failed", "overdue"):
                yield f"{message} was cancelled, and left {cancel.state}"
            later = next((report for report in message.reports if report.start > cancel.end), None)
            if cancel.status == 409 and later and later.state not in ARRIVED:
                if not facts.forgot(message.sender, cancel.start, cancel.end, later.end):
                    yield f"{message} was too late to cancel, and then {later.state}"


def is_settled(report: Report) -> bool:
    return report.state in ("collected", "failed") or report.reason == "lost_by_recipient"


def liveness(facts: Facts) -> Breaches:
    for report in facts.history.reports:
        if report.final and not is_settled(report):
            yield f"{ADMITTED * may_stay_delivered(facts, report)}{report.id} is still {report.state} ({report.reason})"
    for key, send in {send.key: send for send in facts.sends if LAST in (send.key or "")}.items():
        if send.status != 202:
            yield f"{key} was sent after the last fault, and still got {send.status}"


def waits(facts: Facts) -> Breaches:
    for wait, message in clear_waits(facts):
        if wait > facts.history.most_wait_s:
            yield f"{message}, accepted at {message.accepted_by:.2f}, waited {wait:.1f} s with nothing in its way"
    for wait, message in receipt_waits(facts):
        if wait > facts.history.most_wait_s:
            yield f"{message} was listed at {message.shown[0][0].end:.2f}, and its receipt then took over {wait:.1f} s"
    for wait, send in answer_waits(facts):
        if wait > facts.history.most_wait_s:
            yield f"{send.office} took {wait:.1f} s to answer a send at {send.start:.2f}, with nothing in its way"


def deadlines(facts: Facts) -> Breaches:
    """That none is early follows from `failures_have_causes`."""
    for late, report, message in times_past_deadline(facts):
        if late > DEADLINE_S:
            yield f"{message} was still {report.state} at {report.start:.2f}, {late:.1f} s past its deadline"


def service(facts: Facts) -> Breaches:
    history = facts.history
    expected: list[tuple[list[Call], set[int]]] = [
        ([send for send in history.sends if not send.must_refuse], {202, CUT_SHORT}),
        ([*history.reports, *history.reads], {200, 404}),
        ([*history.cancels], {200, 404, 409}),
        ([*history.listings, *history.audits, *history.claims, *history.sweeps], {200}),
        ([*history.collects, *history.releases], {204}),
    ]
    for calls, statuses in expected:
        for call in (call for call in calls if call.status not in statuses.union(NO_SERVICE)):
            if met_a_full_disk(facts, call):
                continue
            status = "no answer in time" if call.status == TIMED_OUT else call.status
            yield f"{call.office} gave {status} to a {type(call).__name__} at {call.start:.2f}"
    for fault in (fault for fault in history.faults if fault.kind == "crash"):
        yield f"{fault.node} died by itself before {fault.end:.2f}"
    if not any(message.was_read and message.sender != message.part.to for message in facts.messages):
        yield "no message crossed the network"


CHECKS: list[Callable[[Facts], Breaches]] = [
    nothing_lost,
    once,
    same_bytes,
    times,
    cap,
    history_keeps,
    order,
    never_weaker,
    failed_excludes_delivered,
    failures_have_causes,
    states_go_forward,
    states_are_true,
    inbox_keeps,
    redelivered,
    claims,
    attempts,
    parts,
    scopes,
    large_files,
    encrypted,
    erased,
    tokens,
    warnings,
    streams,
    failover,
    mailboxes,
    cursors,
    idempotency,
    refusals,
    batches,
    cancels,
    liveness,
    waits,
    deadlines,
    service,
]


def judge(history: History) -> dict[str, list[str]]:
    facts = Facts(history)
    return {check.__name__: list(dict.fromkeys(check(facts))) for check in CHECKS}
