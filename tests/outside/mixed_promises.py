"""The checks on the record of `mixed_check.py`, and a planted fault for each. Little is excused."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import combinations, pairwise
from math import inf
from typing import Any
from zlib import crc32

Row = dict[str, Any]
Breaches = Iterator[str]
SETTLED = ("collected", "rejected", "failed")
RANK = {"waiting": 0, "sending": 0, "held": 0, "overdue": 1, "delivered": 2, "collected": 3, "rejected": 3, "failed": 3}


def rejection_of(subject: str) -> str | None:
    """The same for every worker, so that only one end is right for a message."""
    return f'nö <"{subject}">\n' if crc32(subject.encode()) % 4 == 0 else None


class Record:
    def __init__(self, rows: list[Row]) -> None:
        self.all: dict[str, list[Row]] = defaultdict(list)
        self.of: dict[tuple[str, str], list[Row]] = defaultdict(list)  # By kind, and id or a claim's key.
        for row in sorted(rows, key=lambda row: row["end"]):
            self.all[row["kind"]].append(row)
            ids = [entry["id"] for entry in row.get("entries", [])] + row.get("ids", [])
            for name in filter(None, [*ids, row.get("id"), row.get("key")]):
                self.of[row["kind"], name].append(row)
        self.sent = {row["ids"][0]: row for row in self.all["send"] if row["ids"]}

    def final(self, id: str) -> Row:
        return (self.of["report", id] or [{"state": None, "reason": None}])[-1]

    def first(self, kind: str, name: str, field: str) -> float:
        return float(min((row[field] for row in self.of[kind, name]), default=inf))

    def asked(self, claim: Row) -> float:
        return min(self.first(kind, claim["key"], "start") for kind in ("claim", "claim_unheard"))

    def has_restarted(self, office: str, since: float, until: float) -> bool:
        """One member's fault is no restart."""
        return any(it["office"] == office and it["start"] < until and since < it["end"] for it in self.all["restart"])


def settles(record: Record) -> Breaches:
    for id in record.sent:
        if record.final(id)["state"] not in SETTLED:
            yield f"{id} ended as {record.final(id)}"


def ends_are_true(record: Record) -> Breaches:
    for id, send in record.sent.items():
        final, why = record.final(id), rejection_of(send["subject"])
        if final["state"] in ("collected", "rejected"):
            said = next(report for report in record.of["report", id] if report["state"] == final["state"])
            if (final["state"], final["reason"]) != ("rejected" if why else "collected", why):
                yield f"{id} was given {why!r}, and reads {final}"
            if record.first("collect", id, "start") > said["end"]:
                yield f"{id} read {final['state']} before anybody had asked for that"


def same_bytes(record: Record) -> Breaches:
    for read in (read for read in record.all["read"] if read["id"] in record.sent):
        is_gone = read["status"] == 404 and record.first("collect", read["id"], "start") < read["end"]
        if not is_gone and read["sha256"] != record.sent[read["id"]]["sha256"]:
            yield f"other bytes: {read}"


def only_what_was_sent(record: Record) -> Breaches:
    """So nothing of a request that broke off, and no second id for a key."""
    for claim in record.all["claim"]:
        for entry in claim["entries"]:
            send = record.sent.get(entry["id"], {})
            shown = [entry["from"], claim["office"], entry["channel"], entry["subject"]]
            if [send.get(field) for field in ("office", "to", "channel", "subject")] != shown:
                yield f"{entry} at {claim['office']} was never sent so"
    yield from (f"not one id: {send}" for send in record.all["send"] if len(set(send["ids"])) != 1)


def same_size_and_fields(record: Record) -> Breaches:
    for entry in (entry for claim in record.all["claim"] for entry in claim["entries"]):
        send = record.sent.get(entry["id"])
        if send and (entry["bytes"], entry["meta"]) != (send["size"], send["meta"]):
            yield f"{send} is shown as {entry}"


def once(record: Record) -> Breaches:
    for claim in record.all["claim"]:
        for entry in claim["entries"]:
            if record.first("collect", entry["id"], "end") < claim["start"]:
                yield f"{entry['id']} was claimed after its collection"


def order(record: Record) -> Breaches:
    """A message is claimed only behind the one before it, or once that is being collected."""
    queues = defaultdict(list)
    for id, send in record.sent.items():
        if record.of["claim", id]:
            queues[send["office"], send["to"], send["channel"]].append(id)
    for earlier, later in (pair for ids in queues.values() for pair in pairwise(ids)):
        for claim in record.of["claim", later]:
            ids = [entry["id"] for entry in claim["entries"]]
            if earlier not in ids[: ids.index(later)] and record.first("collect", earlier, "start") > claim["end"]:
                yield f"{later} was claimed ahead of {earlier} at {claim['end']:.2f}"


def one_holder(record: Record) -> Breaches:
    """From a claim's answer until it asks to collect or release, or its lease can have lapsed."""
    holds = defaultdict(list)
    for claim in record.all["claim"]:
        asked = record.asked(claim)
        for entry in claim["entries"]:
            let_go = (record.first("release", claim["key"], "start"), record.first("collect", entry["id"], "start"))
            until = min(asked + claim["lease_s"], *let_go)
            holds[claim["office"], entry["from"], entry["channel"]].append((claim, asked, until))
    for queue, held in holds.items():
        for (one, asked, until), (other, other_asked, other_until) in combinations(held, 2):
            overlap = other["end"] < min(until, other_until) and one["key"] != other["key"]
            if overlap and not record.has_restarted(queue[0], min(asked, other_asked), other["end"]):
                yield f"{one['key']} and {other['key']} both held {queue} at {other['end']:.2f}"


def repeats_agree(record: Record) -> Breaches:
    for claim in record.all["claim"]:
        first, asked = record.of["claim", claim["key"]][0], record.asked(claim)
        is_held = claim["end"] < asked + claim["lease_s"] and not record.has_restarted(
            claim["office"], asked, claim["end"]
        )
        # A worker whose lease has ended may still collect.
        kept = [it for it in first["entries"] if record.first("collect", it["id"], "start") > claim["end"]]
        if is_held and (
            any(it not in claim["entries"] for it in kept) or any(it not in first["entries"] for it in claim["entries"])
        ):
            yield f"{first} was repeated as {claim}"


def failed_is_not_shown(record: Record) -> Breaches:
    for id in (id for id in record.sent if record.of["claim", id]):
        if record.final(id)["state"] == "failed":
            yield f"{id} was claimed, and reads {record.final(id)}"


def no_early_deadline(record: Record) -> Breaches:
    for id, send in record.sent.items():
        for report in (report for report in record.of["report", id] if report["reason"] == "deadline"):
            if report["end"] < send["start"] + (send["deadline_s"] or inf):
                yield f"{id} passed its deadline of {send['deadline_s']} s after {report['end'] - send['start']:.2f} s"


def failures_have_causes(record: Record) -> Breaches:
    for id in record.sent:
        final = record.final(id)
        causes = ("deadline", "cancelled") if record.of["cancel", id] else ("deadline",)
        if final["state"] == "failed" and final["reason"] not in causes:
            yield f"{id} reads {final}"


def states_go_forward(record: Record) -> Breaches:
    for id in record.sent:
        for one, later in pairwise(record.of["report", id]):
            ranks = RANK.get(one["state"], 0), RANK.get(later["state"], -1)
            is_undone = ranks[0] == 3 or (one["state"], later["state"]) == ("delivered", "failed")
            if ranks[1] < ranks[0] or (
                is_undone and (one["state"], one["reason"]) != (later["state"], later["reason"])
            ):
                yield f"{id} read {one['state']}, and then {later['state']} at {later['end']:.2f}"


def cancels(record: Record) -> Breaches:
    for cancel in record.all["cancel"]:
        has_failed = record.final(cancel["id"])["state"] == "failed"
        is_true = {(409, None): not has_failed, (200, "failed"): has_failed, (200, "overdue"): True}
        if not is_true.get((cancel["status"], cancel["state"])):
            yield f"{cancel}, and then {record.final(cancel['id'])}"


def service(record: Record) -> Breaches:
    """Unexpected answers, nodes that died by themselves, and room or bytes that are kept once all mail has gone."""
    yield from (f"{row['office']} at {row['end']:.2f}: {row['what']}" for row in record.all["odd"])


def stalls(record: Record) -> dict[tuple[str, str], tuple[float, float]]:
    """For each pair, the longest time in which notes were under way and none was seen to arrive, and when it ended."""
    trips = defaultdict(list)
    for id, send in record.sent.items():
        told = [it["end"] for it in record.of["report", id] if it["state"] == "delivered"]
        arrival = min([record.first("claim", id, "end"), *told])
        if arrival < inf and not send["channel"].startswith("f"):  # Those wait behind files.
            trips[send["office"], send["to"]].append((arrival, send["end"]))
    return {
        pair: max((end - max(last, accepted), end) for (last, _), (end, accepted) in pairwise([(0, 0), *sorted(each)]))
        for pair, each in trips.items()
    }


def planted(record: Record) -> Iterator[tuple[Callable[[Record], Breaches], Row]]:
    """For each check, one more row that must make it find more."""
    id = next(id for id in reversed(record.sent) if record.final(id)["state"] == "collected" and record.of["claim", id])
    send, final, claim = record.sent[id], record.final(id), record.of["claim", id][0]
    end = {"start": 1e12, "end": 1e12}
    yield settles, final | end | {"state": "sending"}
    yield ends_are_true, final | end | {"state": "rejected"}
    yield same_bytes, record.of["read", id][0] | {"status": 200, "sha256": "other"}
    yield only_what_was_sent, claim | {"entries": [claim["entries"][0] | {"id": "other"}]}
    yield same_size_and_fields, claim | {"entries": [claim["entries"][0] | {"meta": {"f0": "other"}}]}
    yield once, claim | end
    yield order, claim | {"start": 0, "end": 0, "entries": [it for it in claim["entries"] if it["id"] == id]}
    yield failed_is_not_shown, final | end | {"state": "failed"}
    yield failures_have_causes, final | end | {"state": "failed", "reason": "stranded"}
    yield states_go_forward, final | end | {"state": "delivered"}
    yield cancels, send | {"kind": "cancel", "id": id, "status": 200, "state": "failed"}
    yield service, send | {"kind": "odd", "what": "500"}
    short = next(id for id, send in record.sent.items() if send["deadline_s"])
    early = record.sent[short]["start"] + record.sent[short]["deadline_s"] - 0.01
    yield no_early_deadline, final | {"id": short, "reason": "deadline", "end": early}
    for claim in record.all["claim"]:
        is_calm = not record.has_restarted(claim["office"], record.asked(claim), claim["end"] + 1)
        is_fresh = all(record.first("collect", it["id"], "start") > claim["end"] + 1e-5 for it in claim["entries"])
        if is_calm and is_fresh and claim["entries"] and claim["lease_s"] > 60:
            yield one_holder, claim | {"key": "other", "end": claim["end"] + 1e-6}
            yield repeats_agree, claim | {"entries": [], "end": claim["end"] + 1e-6}
            return
    raise RuntimeError("the record has no claim to doctor")
