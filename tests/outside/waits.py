"""How long each message, receipt, answer and deadline took while nothing stood in its way."""

from collections.abc import Iterator
from math import inf

from facts import Facts, Message
from history import Fault, Report, Send

# Whatever befalls one member, or fewer relays than a plan can spare, is no obstacle.
OBSTACLES = ("down", "outage", "pause", "cut", "full", "release")
MOVING = ("waiting", "sending", "held")
UNSETTLED = (*MOVING, "overdue")


def obstacles(facts: Facts, sender: str, recipient: str) -> list[Fault]:
    """A sender may leave mail with its recipient's mailbox for a while, so that one's faults count too."""
    has_mailbox = any(fault.kind == "mailbox" for fault in facts.faults_of[recipient])
    offices = {sender, recipient} | {f.node for f in facts.history.faults if f.kind == "holds_mail" and has_mailbox}
    own = [fault for office in offices for fault in facts.faults_of[office] if fault.kind in OBSTACLES]
    own = [fault for fault in own if fault.node in offices or fault.kind == "full"]
    return sorted(own + [f for f in facts.faults_of["relays"] if f.kind == "starved"], key=lambda fault: fault.start)


def own_obstacles(facts: Facts, office: str) -> list[Fault]:
    """To what it does alone. A member that is struck may keep its own clients waiting."""
    own = (fault for fault in facts.faults_of[office] if fault.kind in OBSTACLES or fault.node != office)
    return sorted(own, key=lambda fault: fault.start)


def clear_time(start: float, end: float, in_order: list[Fault]) -> float:
    clear = 0.0
    for fault in in_order:
        clear += max(min(fault.start, end) - start, 0)
        start = max(start, fault.end)
    return clear + max(end - start, 0)


def clear_waits(facts: Facts) -> Iterator[tuple[float, Message]]:
    """From its acceptance until it was first in the inbox. Mail that a rollback took back is left out."""
    for (sender, recipient), messages in facts.by_pair.items():
        in_the_way = obstacles(facts, sender, recipient)
        for message in (message for message in messages if message.shown):
            listing, entry = message.shown[0]
            arrived = entry.received_at or listing.end
            if not facts.sender_forgot(message, arrived):
                yield clear_time(message.accepted_by, arrived, in_the_way), message


def receipt_waits(facts: Facts) -> Iterator[tuple[float, Message]]:
    """From when it was first in the inbox until its sender last said that it had yet to arrive."""
    for (sender, recipient), messages in facts.by_pair.items():
        in_the_way = obstacles(facts, sender, recipient)
        for message in (message for message in messages if message.shown):
            shown, asked = message.shown[0][0].end, [r.start for r in message.reports if r.state in UNSETTLED]
            if asked and not any(facts.forgot(o, message.first_tried, inf, max(asked)) for o in (sender, recipient)):
                yield clear_time(shown, max(asked), in_the_way), message


def answer_waits(facts: Facts) -> Iterator[tuple[float, Send]]:
    in_the_way = {office: own_obstacles(facts, office) for office in {send.office for send in facts.sends}}
    return ((clear_time(send.start, send.end, in_the_way[send.office]), send) for send in facts.sends)


def times_past_deadline(facts: Facts) -> Iterator[tuple[float, Report, Message]]:
    """For each report of a message that is not yet given up. A sender needs relays to know the time after a start."""
    for message in facts.messages:
        if message.part.deadline_s:
            for report in (report for report in message.reports if report.state in MOVING):
                starts = facts.starts(message.sender, 0, report.end)
                since = max([message.accepted_by + message.part.deadline_s, *starts])
                starved = [fault for fault in facts.faults_of["relays"] if fault.kind == "starved"]
                in_the_way = sorted(own_obstacles(facts, message.sender) + starved, key=lambda fault: fault.start)
                yield clear_time(since, report.start, in_the_way), report, message
