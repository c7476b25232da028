"""How long each message waited while nothing stood in its way."""

from collections.abc import Iterator

from facts import Facts, Message
from history import Fault

# Whatever befalls one member, or fewer relays than a plan can spare, is no obstacle.
OBSTACLES = ("down", "outage", "pause", "cut", "full")


def obstacles(facts: Facts, sender: str, recipient: str) -> list[Fault]:
    """A sender may leave mail with its recipient's mailbox for a while, so that one's faults count too."""
    has_mailbox = any(fault.kind == "mailbox" for fault in facts.faults_of[recipient])
    offices = {sender, recipient} | {f.node for f in facts.history.faults if f.kind == "holds_mail" and has_mailbox}
    own = [fault for office in offices for fault in facts.faults_of[office] if fault.kind in OBSTACLES]
    own = [fault for fault in own if fault.node in offices or fault.kind == "full"]
    return sorted(own + [f for f in facts.faults_of["relays"] if f.kind == "starved"], key=lambda fault: fault.start)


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
