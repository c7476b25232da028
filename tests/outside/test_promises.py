"""Each check passes a sound record, and fails once that record is doctored."""

import os
import socket
import tempfile
import unittest
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from disks import residue
from history import (
    CUT_SHORT,
    NO_ANSWER,
    NOT_SENT,
    Alert,
    Audit,
    Call,
    Cancel,
    Claim,
    Collect,
    Entry,
    Fault,
    File,
    History,
    Listing,
    Part,
    Read,
    Release,
    Report,
    Send,
    Stretch,
    Sweep,
    TokenUse,
)
from member_proxy import inode_of
from promises import CHECKS, is_breach, judge
from streams import PULSE

Doctor = Callable[[History], object]


def part(name: str) -> Part:
    return Part(name, "b", f"sha-{name}", 3, "text/csv", None)


def entry(name: str) -> Entry:
    sent_at = {"x": 1, "y": 2, "z": 2}.get(name, 3)
    return Entry(f"id-{name}", "a", name, 3, "text/csv", False, sent_at=sent_at, received_at=4)


def report(at: float, name: str, state: str, reason: str | None = None, final: bool = False) -> Report:
    return Report(at, at + 0.1, "a", 200, f"id-{name}", state, reason, False, [30, 10, 30], final, "b", 3)


def listing(at: float, *names: str, after_cursor: bool = False) -> Listing:
    return Listing(at, at + 0.1, "b", 200, [entry(name) for name in names], after_cursor, True)


def sound() -> History:
    """Office `a` sends `x`, then a batch of `y` and `z`, and then `w`, which it cancels."""
    return History(
        sends=[
            Send(1, 1.1, "a", 202, [part("x")], "key", ["id-x"]),
            Send(2, 2.1, "a", 202, [part("y"), part("z")], None, ["id-y", "id-z"]),
            Send(3, 3.1, "a", 202, [part("w")], None, ["id-w"]),
        ],
        reports=[
            report(5, "x", "delivered"),
            *(report(20, name, "collected", final=True) for name in "xyz"),
            report(20, "w", "failed", "cancelled", final=True),
        ],
        cancels=[Cancel(4, 4.1, "a", 200, "id-w", "overdue")],
        listings=[listing(6, "x", "y", "z"), listing(7, "x", "y", "z"), listing(12)],
        reads=[Read(8, 8.1, "b", 200, f"id-{name}", f"sha-{name}") for name in "xyz"],
        collects=[Collect(9, 9.1, "b", 204, ["id-x", "id-y", "id-z"])],
        audits=[
            Audit(5, 5.1, "a", 200, {"id-x": "ledger-x"}),
            Audit(21, 21.1, "a", 200, {f"id-{name}": f"ledger-{name}" for name in "xyzw"}, final=True),
        ],
    )


def fault(kind: str, node: str, start: float, end: float) -> Doctor:
    return lambda h: h.faults.append(Fault(kind, node, start, end))


def both(first: Doctor, second: Doctor) -> Doctor:
    return lambda h: (first(h), second(h))


def forget_y(history: History) -> None:
    del history.reports[2]


def show_x_again(history: History) -> None:
    history.listings.append(listing(11, "x"))


def show_w_late(history: History) -> None:
    history.listings.append(listing(30, "w"))


def give_x_a_second_id(history: History) -> None:
    history.sends.append(Send(15, 15.1, "a", 202, [part("x")], "key", ["id-other"]))


def step_x_back(history: History) -> None:
    history.reports.append(report(7, "x", "sending"))


def deliver_half_a_batch(history: History) -> None:
    history.sends[1] = Send(2, 2.1, "a", 0, [part("y"), part("z"), part("never")], None, [])


def fail_x_in_doubt(history: History) -> None:
    history.cancels.append(Cancel(4, 4.1, "a", 200, "id-x", "overdue"))
    history.reports[:2] = [replace(report(20, "x", "failed", "cancelled", final=True), maybe_delivered=True)]


def mark_x(history: History) -> None:
    history.listings[0].entries[0].redelivered = True


def repeat_an_old_run_late(history: History) -> None:
    history.faults.append(Fault("rollback", "b", 0, 10))
    history.sends.append(Send(12, 12.1, "a", 202, [part("newer-v")], None, ["id-newer-v"]))
    history.listings += [listing(13, "newer-v"), listing(15, "newer-v", "x")]


def restart_a(times: int) -> Doctor:
    return lambda h: h.faults.extend(Fault("restart", "a", 11, 11 + number / 100) for number in range(times))


def show_w_after_a_later_run(history: History) -> None:
    """Both offices have gone back, and `w` is the only message of its run."""
    history.sends[2].ids = ["id-lone-w"]
    history.cancels[0].id = "id-lone-w"
    history.faults += [Fault("rollback", "b", 0, 10), Fault("rollback", "a", 3.5, 14)]
    history.sends.append(Send(12, 12.1, "a", 202, [part("newer-v")], None, ["id-newer-v"]))
    history.listings += [listing(13, "newer-v"), listing(15, "newer-v", "w")]
    history.listings[-1].entries[1].id = "id-lone-w"


def show_w_after_v(history: History) -> None:
    history.sends.append(Send(12, 12.1, "a", 202, [part("v")], None, ["id-v"]))
    history.faults.append(Fault("rollback", "a", 3.5, 14))
    history.listings += [listing(13, "v"), listing(15, "w")]


def show_v_and_w_from_one_disk(history: History) -> None:
    history.listings.append(listing(14.5, "v"))


def mark_x_late(history: History) -> None:
    history.listings[1].entries[0].redelivered = True
    history.faults.append(Fault("restart", "a", 6.5, 6.5))


def mark_v_after_u(history: History) -> None:
    """`u` is read before `v` is sent."""
    history.sends += [Send(at, at + 0.1, "a", 202, [part(name)], None, [f"id-{name}"]) for at, name in LOST_THEN_LATER]
    history.listings += [listing(11, "u"), listing(13, "v")]
    history.listings[-1].entries[0].redelivered = True


def overtake_x(history: History) -> None:
    history.listings[0].entries = [entry(name) for name in "yxz"]


def move(name: str, **stream: str) -> Doctor:
    """Puts a message in another channel or priority, at both ends."""

    def doctor(history: History) -> None:
        parts = [part for send in history.sends for part in send.parts]
        entries = [entry for listing in history.listings for entry in listing.entries]
        for each in (vars(each) for each in (*parts, *entries)):
            each.update(stream if each["name"] == name else {})

    return doctor


def stop_cleanly(node: str, stop: float, start: float) -> Doctor:
    return both(fault("clean_stop", node, stop, stop), fault("restart", node, start, start))


def change_the_ledger_of_x(history: History) -> None:
    history.audits[0].ledgers["id-x"] = "other"


def change_why_w_failed(history: History) -> None:
    history.reports.append(report(5, "w", "failed", "deadline"))


def show_w_after_doubt(history: History) -> None:
    history.reports[4].maybe_delivered = True
    show_w_late(history)


def show_lost_u_after_v(history: History) -> None:
    """The sender has lost `u`, and the recipient has forgotten `v`."""
    history.sends += [Send(at, at + 0.1, "a", 202, [part(name)], None, [f"id-{name}"]) for at, name in LOST_THEN_LATER]
    history.faults += [Fault("rollback", "a", 0, 11), Fault("rollback", "b", 10.5, 14)]
    history.listings += [listing(13, "v"), listing(15, "u")]


def supersede_new_mail(history: History) -> None:
    """A wiped sender accepts `v`, and restarts."""
    history.sends.append(Send(12, 12.1, "a", 202, [part("v")], None, ["id-v"]))
    history.faults += [Fault("rollback", "a", 0, 11), Fault("restart", "a", 13, 13)]
    history.reports.append(report(14, "v", "failed", "superseded"))


def claim(at: float, names: str, marked: bool = False, attempts: int = 1) -> Doctor:
    entries = [replace(entry(name), redelivered=marked, attempts=attempts) for name in names]
    return lambda h: h.claims.append(Claim(at, at + 0.1, "b", 200, entries, lease_s=1))


def release(at: float, name: str, attempts: int = 1) -> Doctor:
    return lambda h: h.releases.append(Release(at, at + 0.1, "b", 204, [f"id-{name}"], attempts))


def sweep(at: float, *parts: str) -> Doctor:
    listed = [{f"id-{name}": "a" for name in names} for names in parts]
    return lambda h: h.sweeps.append(Sweep(at, at + 0.1, "b", 200, listed))


def send_files(*saved: str, sha256: str = "sha") -> Doctor:
    """Sends `f` and then `g`, and saves those named."""

    sent = [(1, "f"), (2, "g")]

    def doctor(history: History) -> None:
        history.files_sent = [File(at, at + 0.1, "a", 0, name, "b", "sha", f"id-{name}") for at, name in sent]
        history.files_saved = [File(at, at + 0.1, "b", 0, name, "b", sha256) for at, name in enumerate(saved, 5)]

    return doctor


def lose_file(name: str) -> Doctor:
    return lambda h: h.files_lost.append(report(12, name, "delivered", "lost_by_recipient"))


def fail_recv(number: int) -> Doctor:
    return lambda h: setattr(h.files_saved[number], "status", 3)


def delay_x(history: History) -> None:
    """It was accepted at 1.1 s, and arrived at 4 s."""
    history.most_wait_s = 2.5


def delay_receipt_of_x(history: History) -> None:
    history.most_wait_s = 5
    history.reports[0] = report(12, "x", "sending")


def delay_an_answer(history: History) -> None:
    history.sends.append(Send(30, 100, "a", 503, [part("v")], None, []))


def pass_deadline_of_w(history: History) -> None:
    history.sends[2].parts[0].deadline_s = 1
    history.reports.append(report(15, "w", "waiting"))


def leave_x_delivered(history: History) -> None:
    history.reports[1].state = "delivered"


def tell(at: float, name: str, state: str) -> Doctor:
    return lambda h: h.reports.append(report(at, name, state))


def seal_w(history: History) -> None:
    history.reports[4].exposure = None
    history.faults.append(Fault("mailbox", "b", 0, 0))


def restart_relays(count: int) -> Doctor:
    return lambda h: h.faults.extend(Fault("down", f"relay-{number}", 7, 8) for number in range(count))


def copy_back(office: str, start: float, end: float, forgetful_relays: int = 25) -> Doctor:
    return both(fault("copy_back", office, start, end), restart_relays(forgetful_relays))


def report_x_lost(history: History) -> None:
    history.reports[1].reason = "lost_by_recipient"


def use_channels(count: int) -> Doctor:
    """The sound record has one queue, and one more is allowed for files."""
    parts = [replace(part(f"c{number}"), channel=f"c{number}") for number in range(count)]
    return lambda h: h.sends.append(Send(10, 10.1, "a", 202, parts, None, [f"id-{part.name}" for part in parts]))


def answer_slowly(end: float) -> Doctor:
    return lambda h: h.claims.append(Claim(5, end, "b", 200, [], lease_s=1))


def refuse_the_last(history: History) -> None:
    history.sends.append(Send(12, 12.1, "a", 507, [part("v")], "a.0-last-b", []))


def lose_a_bulletin(history: History) -> None:
    history.sends.append(Send(12, 12.1, "a", 202, [part("v")], None, [], bulletin=True))


def warn(kind: str, message: str = "") -> Doctor:
    return lambda h: h.alerts.append(Alert(10, 10.1, "a", 200, kind, message))


def pulse(*read: int, last_wait: float = 0.1) -> Doctor:
    """Sends numbers 0 to 2, a second apart, and reads those given."""

    def doctor(history: History) -> None:
        history.streamed = [Stretch(number, number + 0.1, "a", "b", PULSE, number, 1) for number in range(3)]
        history.taken = [Stretch(at, at + 0.1, "a", "b", PULSE, number, 1) for at, number in enumerate(read)]
        history.taken[-1].end = history.taken[-1].start + last_wait

    return doctor


def time_a_death(history: History) -> None:
    history.most_added_wait_s = 3
    history.faults.append(Fault("kill leader", "b#2", 1.5, 9))


def lose_a_claim(status: int) -> Doctor:
    return lambda h: h.claims.append(Claim(5, 5.1, "b", status, [], lease_s=1))


def hold_x(history: History) -> None:
    history.reports.append(report(3, "x", "held"))


def refuse_for_room(history: History) -> None:
    history.sends.append(Send(12, 12.1, "a", 507, [part("v")], None, []))


def repeat_past_a_cursor(history: History) -> None:
    history.listings[1].after_cursor = True


LOST_THEN_LATER = [(10, "u"), (12, "v")]
STARVE_JUST_BEFORE_Y = fault("starved", "relays", 1.9, 7)
UNMARKED_REPEAT = both(show_x_again, both(fault("rollback", "b", 0, 10), fault("restart", "b", 10, 10)))
FAILED_YET_READ = both(lambda h: h.listings[0].entries.append(entry("w")), fault("rollback", "b", 0, 10))
COPY_B_BACK, B_HAS_MAILBOX = copy_back("b", 4, 10), fault("mailbox", "b", 0, 0)
A_EMPTIED, A_BACK, MANY_QUEUES = fault("emptied", "a", 20, 20), fault("rollback", "a", 3, 15), use_channels(63)
X_LET_GO = both(both(leave_x_delivered, MANY_QUEUES), A_EMPTIED)
X_BROUGHT_BACK = both(leave_x_delivered, A_BACK)
A_FORGOT = fault("rollback", "a", 4, 10)
ARRIVING = fault("residue", "b 9 bytes in arriving-7", 30, 30)
X_HALF_CAME = both(ARRIVING, lambda h: h.reads.pop(0))
G_LOST = both(send_files("f"), lose_file("g"))
A_DROPS, B_WIPED = fault("drops_spares", "a", 0, 99), fault("rollback", "b", 0, 9)
SHUNNED = warn("relay_shunned", "the relay at slot 1/1 floods")
COUNTED_TWICE, B_STRUCK = claim(7, "x", attempts=2), fault("isolate", "b#1", 4, 9)
REVIVE_X = both(repeat_an_old_run_late, fault("rollback", "a", 4, 14))

DOCTORED: list[tuple[str, Doctor]] = [
    ("nothing_lost", forget_y),
    ("nothing_lost", lambda h: h.reads.pop()),
    ("nothing_lost", lambda h: h.reports.append(report(4, "y", "unknown"))),
    ("nothing_lost", report_x_lost),
    ("waits", delay_x),
    ("deadlines", pass_deadline_of_w),
    ("warnings", both(warn("muted"), fault("jamming", "slot 1/1", 0, 0))),
    ("warnings", both(warn("junk_flood"), fault("jamming", "slot 1/1", 0, 0))),
    ("attempts", claim(7, "x", attempts=2)),
    ("parts", sweep(7, "xy", "z")),
    ("parts", sweep(7, "xy", "")),
    ("parts", sweep(11, "x", "")),
    ("liveness", both(refuse_the_last, fault("tight", "a", 0, 99))),
    ("once", show_x_again),
    ("once", lambda h: h.listings[0].entries.append(entry("z"))),
    ("same_bytes", lambda h: setattr(h.reads[0], "sha256", "other")),
    ("same_bytes", lambda h: setattr(h.listings[0].entries[0], "sender", "c")),
    ("same_bytes", lambda h: h.listings[0].entries.append(entry("forged"))),
    ("same_bytes", lambda h: setattr(h.listings[0].entries[0], "priority", "urgent")),
    ("same_bytes", lambda h: setattr(h.listings[0].entries[0], "subject", "other")),
    ("same_bytes", lambda h: setattr(h.listings[0].entries[0], "alarm", True)),
    ("once", claim(11, "x")),
    ("failed_excludes_delivered", claim(7, "w")),
    ("times", lambda h: setattr(h.listings[0].entries[0], "sent_at", None)),
    ("times", lambda h: setattr(h.listings[0].entries[0], "sent_at", 3)),
    ("times", lambda h: setattr(h.listings[0].entries[0], "received_at", 9)),
    ("claims", claim(7, "y")),
    ("claims", claim(7, "yx")),
    ("redelivered", both(claim(6, "x"), claim(8, "x"))),
    ("redelivered", claim(8, "x", marked=True)),
    ("scopes", claim(7, "x")),
    ("scopes", lambda h: h.out_of_scope.append(Call(7, 7.1, "b", 200))),
    ("large_files", send_files("f")),
    ("large_files", send_files("g", "f")),
    ("large_files", send_files("f", "g", sha256="other")),
    ("encrypted", fault("plain_text", "a", 5, 5)),
    ("cap", lambda h: setattr(h.reports[2], "exposure", [30, 10, 31])),
    ("cap", lambda h: setattr(h.reports[0], "exposure", [31, 10, 30])),
    ("cap", change_the_ledger_of_x),
    ("history_keeps", lambda h: setattr(h.reports[2], "to", "c")),
    ("history_keeps", lambda h: setattr(h.reports[2], "size", 4)),
    ("history_keeps", change_why_w_failed),
    ("history_keeps", lambda h: h.audits[1].ledgers.pop("id-y")),
    ("order", both(REVIVE_X, restart_a(8))),
    ("order", both(REVIVE_X, fault("release", "a", 0, 20))),
    ("order", both(both(show_w_after_v, fault("rollback", "b", 3.5, 14)), show_v_and_w_from_one_disk)),
    ("order", both(REVIVE_X, fault("rollback", "a", 0, 11))),
    ("order", show_w_after_a_later_run),
    ("order", overtake_x),
    ("order", lambda h: setattr(h.listings[0], "entries", [entry(name) for name in "xzy"])),
    ("order", both(fault("rollback", "b", 0, 10), lambda h: h.listings.append(listing(11, "y", "x")))),
    ("never_weaker", fault("starved", "relays", 0.5, 7)),
    ("failed_excludes_delivered", lambda h: h.listings[0].entries.append(entry("w"))),
    ("failed_excludes_delivered", show_w_after_doubt),
    ("failed_excludes_delivered", both(show_w_late, fault("revival", "b", 4, 25))),
    ("failures_have_causes", supersede_new_mail),
    ("failures_have_causes", lambda h: h.cancels.clear()),
    ("failures_have_causes", lambda h: setattr(h.reports[4], "reason", "deadline")),
    ("failures_have_causes", lambda h: setattr(h.reports[4], "reason", "superseded")),
    ("failures_have_causes", fail_x_in_doubt),
    ("states_go_forward", step_x_back),
    ("states_are_true", lambda h: setattr(h.reports[0], "state", "collected")),
    ("states_are_true", lambda h: h.listings.append(listing(5.5, after_cursor=True))),
    ("inbox_keeps", lambda h: h.listings[1].entries.pop()),
    ("inbox_keeps", lambda h: setattr(h.reads[0], "status", 404)),
    ("redelivered", fault("restart", "b", 6.5, 6.5)),
    ("redelivered", mark_x),
    ("cursors", repeat_past_a_cursor),
    ("erased", fault("residue", "a#2 data/bodies", 30, 30)),
    ("tokens", lambda h: h.token_uses.append(TokenUse(7, 7.1, "b", 200, is_revoked=True))),
    ("tokens", lambda h: h.token_uses.append(TokenUse(7, 7.1, "b", 401, is_revoked=False))),
    ("warnings", warn("undecodable")),
    ("streams", pulse(0, 1)),
    ("streams", pulse(0, 2, 1)),
    ("streams", pulse(0, 1, 1, 2)),
    ("streams", pulse(0, -1, 2)),
    ("failover", time_a_death),
    ("mailboxes", both(fault("shifts", "a", 0, 0), fault("shifts", "b", 0, 0))),
    ("states_go_forward", lambda h: h.reports.append(report(7, "x", "held"))),
    ("liveness", lambda h: setattr(h.reports[2], "state", "held")),
    ("refusals", lambda h: setattr(h.sends[1], "status", 503)),
    ("idempotency", give_x_a_second_id),
    ("idempotency", lambda h: setattr(h.sends[1], "ids", ["id-x", "id-z"])),
    ("refusals", lambda h: setattr(h.sends[0], "must_refuse", 409)),
    ("refusals", lambda h: setattr(h.sends[1], "status", CUT_SHORT)),
    ("batches", deliver_half_a_batch),
    ("batches", lambda h: h.sends[1].ids.pop()),
    ("cancels", lambda h: setattr(h.cancels[0], "state", "sending")),
    ("cancels", lambda h: setattr(h.cancels[0], "status", 409)),
    ("liveness", lambda h: setattr(h.reports[2], "state", "waiting")),
    ("service", lambda h: setattr(h.listings[2], "status", 500)),
    ("service", lambda h: setattr(h.audits[0], "status", 500)),
    ("service", fault("crash", "a", 5, 5)),
    ("service", lambda h: h.reads.clear()),
]

# A breach, the fault that excuses it, and a like fault that does not.
EXCEPTIONS: list[tuple[str, Doctor, Doctor, Doctor]] = [
    ("nothing_lost", forget_y, fault("rollback", "a", 1.5, 10), fault("rollback", "a", 2.5, 10)),
    ("nothing_lost", forget_y, fault("rollback", "a", 0, 10), fault("rollback", "a#1", 0, 10)),
    (
        "cursors",
        repeat_past_a_cursor,
        lambda h: h.listings.append(listing(6.5)),
        lambda h: h.listings.append(listing(6.5, after_cursor=True)),
    ),
    ("cursors", repeat_past_a_cursor, fault("outage", "b", 5, 6.5), fault("outage", "b", 4, 5.5)),
    ("cursors", repeat_past_a_cursor, fault("restart", "b", 6.5, 6.5), fault("restart", "b#1", 6.5, 6.5)),
    ("redelivered", mark_x, fault("outage", "a", 4, 30), fault("kill leader", "a#1", 4, 5)),
    ("redelivered", both(mark_x, move("x", channel="jobs")), lose_a_claim(NO_ANSWER), lose_a_claim(NOT_SENT)),
    ("warnings", warn("inbox_rolled_back", "b had"), fault("rollback", "a", 0, 5), fault("rollback", "b", 0, 5)),
    ("warnings", warn("sender_replaced", "b has"), fault("rollback", "b", 0, 5), fault("wipe", "b#1", 0, 5)),
    ("warnings", warn("standing_down"), fault("twin", "a", 0, 5), fault("run_clone", "a#1", 0, 5)),
    ("streams", pulse(0), pulse(0, 1, 2), pulse(1, 2)),
    ("failover", time_a_death, pulse(0, 1, 2, last_wait=3), pulse(0, 1, 2, last_wait=3.2)),
    ("redelivered", both(UNMARKED_REPEAT, COPY_B_BACK), fault("mailbox", "b", 0, 0), fault("mailbox", "a", 0, 0)),
    ("redelivered", both(UNMARKED_REPEAT, B_HAS_MAILBOX), COPY_B_BACK, copy_back("b", 7, 10)),
    ("redelivered", both(UNMARKED_REPEAT, B_HAS_MAILBOX), COPY_B_BACK, copy_back("b", 4, 10, forgetful_relays=24)),
    ("redelivered", both(UNMARKED_REPEAT, A_FORGOT), COPY_B_BACK, restart_relays(72)),
    (
        "failed_excludes_delivered",
        both(show_w_late, fault("mailbox", "b", 0, 0)),
        copy_back("b", 3, 25),
        fault("rollback", "b", 3, 25),
    ),
    ("mailboxes", hold_x, fault("mailbox", "b", 0, 0), fault("mailbox", "a", 0, 0)),
    ("service", refuse_for_room, fault("full", "a#1", 11, 13), fault("full", "a#1", 8, 10)),
    ("claims", claim(7, "x"), claim(8.5, "xy"), claim(7.5, "xy")),
    ("claims", both(claim(7, "x"), claim(7.5, "x")), fault("restart", "b", 7.3, 7.3), fault("restart", "b", 6, 6)),
    ("redelivered", mark_x, claim(5, "x"), claim(7, "x")),
    ("large_files", send_files("f", "g", "g"), fault("rollback", "b", 5, 6.5), fault("restart", "b", 6.5, 6.5)),
    ("large_files", both(send_files("f", "g", "g"), fault("kill", "b#1", 6, 7)), fail_recv(1), fail_recv(2)),
    ("large_files", both(send_files("f", "g", "g"), fail_recv(1)), fault("kill", "b#1", 6, 7), fault("cut", "a", 6, 7)),
    ("erased", both(X_HALF_CAME, fault("rollback", "a", 0, 2.5)), seal_w, fault("mailbox", "b", 0, 0)),
    ("erased", both(seal_w, fault("rollback", "a", 0, 2.5)), X_HALF_CAME, ARRIVING),
    ("erased", both(X_HALF_CAME, seal_w), fault("rollback", "a", 0, 2.5), fault("rollback", "a", 0, 1.5)),
    ("nothing_lost", both(report_x_lost, B_WIPED), A_DROPS, fault("tight", "a", 0, 99)),
    ("nothing_lost", both(report_x_lost, B_WIPED), A_DROPS, fault("full", "a", 0, 99)),
    ("nothing_lost", both(report_x_lost, B_WIPED), A_BACK, fault("rollback", "a", 0, 0.5)),
    ("nothing_lost", both(report_x_lost, A_DROPS), B_WIPED, fault("rollback", "b", 0, 0.5)),
    ("large_files", both(G_LOST, A_DROPS), B_WIPED, fault("rollback", "b", 0, 1)),
    ("large_files", both(G_LOST, B_WIPED), A_DROPS, fault("tight", "a", 0, 99)),
    ("large_files", both(send_files("f"), both(A_DROPS, B_WIPED)), lose_file("g"), lose_file("f")),
    ("attempts", both(claim(6, "x"), claim(8, "x")), fault("restart", "b", 7, 7), fault("restart", "b#1", 7, 7)),
    ("attempts", claim(7, "x", attempts=2), lose_a_claim(NO_ANSWER), lose_a_claim(NOT_SENT)),
    ("parts", sweep(7, "xy", ""), fault("rollback", "b", 0, 6.5), fault("rollback", "a", 0, 6.5)),
    ("claims", both(claim(7, "x"), claim(7.5, "x")), release(7.2, "x"), release(7.2, "y")),
    ("claims", both(claim(7, "x", attempts=2), claim(7.5, "x")), release(7.2, "x", 2), release(7.2, "x", 1)),
    ("liveness", X_LET_GO, fault("rollback", "a", 3, 15), fault("rollback", "a", 0, 0.5)),
    ("liveness", X_LET_GO, A_BACK, fault("tight", "a", 0, 99)),
    ("liveness", X_LET_GO, A_BACK, fault("rollback", "a", 0, 15)),
    ("liveness", both(X_BROUGHT_BACK, MANY_QUEUES), A_EMPTIED, fault("emptied", "b", 20, 20)),
    ("liveness", both(X_BROUGHT_BACK, MANY_QUEUES), A_EMPTIED, fault("emptied", "a", 14, 14)),
    ("liveness", both(X_BROUGHT_BACK, A_EMPTIED), MANY_QUEUES, use_channels(62)),
    ("attempts", both(COUNTED_TWICE, B_STRUCK), answer_slowly(7.5), answer_slowly(6.5)),
    ("attempts", both(COUNTED_TWICE, answer_slowly(7.5)), B_STRUCK, fault("pause", "b", 4, 9)),
    ("waits", delay_receipt_of_x, fault("down", "a", 7, 9), fault("down", "a#1", 7, 9)),
    ("waits", delay_an_answer, fault("freeze", "a#1", 40, 60), fault("freeze", "b#1", 40, 60)),
    ("deadlines", pass_deadline_of_w, fault("restart", "a", 6, 6), fault("restart", "b", 6, 6)),
    ("never_weaker", fault("can_send", "a", 30, 32.8), fault("pause", "a", 29, 31), fault("pause", "b", 29, 31)),
    ("warnings", SHUNNED, fault("jamming", "slot 1/1", 0, 0), fault("jamming", "slot 1/2", 0, 0)),
    (
        "nothing_lost",
        both(both(X_LET_GO, A_BACK), lambda h: h.reads.pop(0)),
        fault("rollback", "b", 0, 7),
        fault("rollback", "b", 0, 0.5),
    ),
    ("waits", delay_x, fault("down", "b", 1, 2), fault("down", "b", 3.9, 9)),
    ("waits", delay_x, fault("pause", "a", 1, 2), fault("pause", "a#1", 1, 2)),
    ("waits", delay_x, fault("starved", "relays", 1, 2), fault("down", "relay-1", 1, 2)),
    ("service", refuse_for_room, fault("tight", "a", 0, 99), fault("tight", "b", 0, 99)),
    ("batches", lose_a_bulletin, fault("rollback", "a", 11, 13), fault("rollback", "a", 12.5, 13)),
    ("never_weaker", fault("starved", "relays", 0.5, 7), fault("cut", "a", 0, 1.5), fault("cut", "b", 0, 1.5)),
    ("once", show_x_again, fault("rollback", "b", 8, 10), fault("rollback", "b", 9.5, 10)),
    ("once", show_x_again, fault("rollback", "b", 8, 10), fault("restart", "b", 10, 10)),
    ("idempotency", give_x_a_second_id, fault("rollback", "a", 0, 10), fault("rollback", "b", 0, 10)),
    ("states_go_forward", step_x_back, fault("rollback", "a", 2, 6), fault("rollback", "a", 5.5, 6)),
    ("failed_excludes_delivered", show_w_late, fault("rollback", "a", 3.5, 25), fault("rollback", "b", 0, 25)),
    ("failures_have_causes", fail_x_in_doubt, fault("restart", "b", 10, 10), fault("restart", "c", 10, 10)),
    ("failures_have_causes", fail_x_in_doubt, fault("restart", "a", 10, 10), fault("restart", "a", 0.5, 0.5)),
    ("redelivered", mark_x, fault("restart", "a", 4, 4), fault("restart", "a", 0.5, 0.5)),
    ("redelivered", mark_x, fault("restart", "a", 4, 4), stop_cleanly("a", 3.9, 4)),
    ("redelivered", mark_x, fault("restart", "b", 4, 4), stop_cleanly("b", 0.5, 4)),
    ("redelivered", mark_x, stop_cleanly("b", 1.5, 4), stop_cleanly("b", 0.5, 4)),
    ("redelivered", both(mark_x, stop_cleanly("b", 0.5, 4)), fault("rollback", "b", 0, 3), fault("pause", "b", 0, 3)),
    ("redelivered", mark_v_after_u, fault("restart", "b", 11.5, 11.5), fault("restart", "b", 9.5, 9.5)),
    ("failures_have_causes", fail_x_in_doubt, fault("restart", "b", 10, 10), stop_cleanly("b", 9.9, 10)),
    ("never_weaker", fault("starved", "relays", 0.5, 7), fault("pause", "a", 0, 1.5), fault("pause", "b", 0, 1.5)),
    ("never_weaker", STARVE_JUST_BEFORE_Y, fault("cannot_send", "b", 1.9, 1.95), fault("cannot_send", "a", 1.9, 1.95)),
    ("redelivered", mark_x_late, fault("rollback", "a", 4, 6.4), fault("rollback", "a", 5.5, 6.4)),
    ("order", show_w_after_v, fault("rollback", "b", 3.5, 14), fault("rollback", "b", 13.5, 14)),
    ("cap", change_the_ledger_of_x, fault("rollback", "a", 4, 10), fault("rollback", "a", 6, 10)),
    ("history_keeps", change_why_w_failed, fault("rollback", "a", 4, 10), fault("rollback", "a", 6, 10)),
    ("failed_excludes_delivered", show_w_after_doubt, fault("revival", "b", 4, 25), fault("revival", "b", 2, 25)),
    ("redelivered", both(UNMARKED_REPEAT, COPY_B_BACK), A_FORGOT, fault("rollback", "a", 6.5, 10)),
    ("failed_excludes_delivered", both(FAILED_YET_READ, COPY_B_BACK), A_FORGOT, fault("rollback", "a", 6.5, 10)),
    ("order", overtake_x, move("x", channel="payroll"), move("z", channel="payroll")),
    ("order", overtake_x, move("y", priority="urgent"), both(*(move(name, priority="urgent") for name in "xy"))),
    ("order", show_lost_u_after_v, fault("rollback", "a", 10.5, 14), fault("rollback", "a", 0, 14)),
    ("order", show_lost_u_after_v, fault("revival", "b", 10.5, 14), fault("revival", "b", 9, 14)),
    ("order", show_w_after_v, fault("rollback", "b", 3.5, 14), fault("rollback", "b", 0, 10)),
    (
        "order",
        both(show_w_after_v, fault("rollback", "b", 3.5, 14)),
        lambda h: h.reports.append(report(4, "w", "overdue", "cancelled")),
        lambda h: h.reports.append(report(3.2, "w", "overdue", "cancelled")),
    ),
    (
        "order",
        both(both(show_w_after_v, fault("rollback", "b", 3.5, 14)), tell(3.1, "w", "overdue")),
        tell(3.3, "w", "delivered"),
        tell(16, "w", "delivered"),
    ),
]


def breaches(check: str, doctor: Doctor) -> list[str]:
    history = sound()
    doctor(history)
    return list(filter(is_breach, judge(history)[check]))


class Checks(unittest.TestCase):
    def test_a_sound_record_passes(self) -> None:
        self.assertEqual(judge(sound()), {check.__name__: [] for check in CHECKS})

    def test_every_check_has_a_doctored_record(self) -> None:
        self.assertEqual({name for name, _ in DOCTORED}, {check.__name__ for check in CHECKS})

    def test_each_doctored_record_fails_its_check(self) -> None:
        for number, (check, doctor) in enumerate(DOCTORED):
            with self.subTest(check=check, number=number):
                self.assertTrue(breaches(check, doctor))

    def test_an_exception_covers_only_its_own_case(self) -> None:
        for number, (check, breach, excuse, no_excuse) in enumerate(EXCEPTIONS):
            with self.subTest(check=check, number=number):
                self.assertEqual(breaches(check, both(breach, excuse)), [])
                self.assertTrue(breaches(check, both(breach, no_excuse)))

    def test_a_record_survives_its_file(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            sound().save(Path(folder, "record.json"))
            self.assertEqual(History.load(Path(folder, "record.json")), sound())

    def test_faults_in_unix_time_join_a_record(self) -> None:
        history = History(unix_at_zero=1000)
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "faults").write_text('{"kind": "pause", "node": "a", "start": 1004, "end": 1005}\n')
            history.add_faults(Path(folder, "faults"))
        self.assertEqual(history.faults, [Fault("pause", "a", 4, 5)])


class MemberProxy(unittest.TestCase):
    def test_it_finds_the_socket_that_dialled(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as client:
            self.assertEqual(inode_of(client.getsockname(), client.getpeername()), os.fstat(client.fileno()).st_ino)


class Disks(unittest.TestCase):
    def test_only_content_is_residue(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            data = Path(folder)
            (data / "group/spool").mkdir(parents=True)
            for name, held in {"store.db": b"rows", "bodies": bytes(9), "group/spool/7": b"\0x\0"}.items():
                (data / name).write_bytes(held)
            self.assertEqual(residue(data), ["1 bytes in group/spool/7"])
