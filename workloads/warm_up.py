"""A few minutes of mail that leave the offices with the pairs and the stocks of an earlier hour.

Only pairs that the later traffic uses are played. Each gets one note, or the few messages that earn it its stock. That
flatters a little: the offices' reports are fresher than an hour would leave them, and no other pair takes their memory.
"""

import random
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

import mission
from mission import Office, Row

HOUR_MS = 3_600_000
NOTE_BYTES = 4096
# From crates/protocol/src/tuning/office.rs. The bytes earn the largest stock.
HALF_LIFE_MS, BURSTS_FOR_STOCK, FASTEST_FOR_STOCK_MBIT_S, BYTES_FOR_STOCK = 1_800_000, 6, 16, 2_400_000
# Mail that follows sooner may be part of the same burst.
BURST_GAP_MS = 1000
# The warm-up takes this part of the busiest link at most, and then leaves time for its mail and stock to arrive.
LINK_LOAD, SETTLE_MS = 0.25, 20_000
MISSION_BYTES = 96_000


@dataclass
class History:
    """What one office has sent another. As in the sender's own count, it fades with time."""

    bursts: float = 0
    bytes: float = 0
    last_at: float = -BURST_GAP_MS


def histories(earlier: Iterable[Row]) -> dict[tuple[str, str], History]:
    found: dict[tuple[str, str], History] = defaultdict(History)
    for at, sender, recipient, size, *_ in earlier:
        history, weight = found[sender, recipient], 0.5 ** ((HOUR_MS - at) / HALF_LIFE_MS)
        history.bursts += weight * (at >= history.last_at + BURST_GAP_MS)
        history.bytes += weight * size
        history.last_at = at
    return found


def make(rng: random.Random, offices: list[Office], earlier: list[Row], later: list[Row]) -> tuple[list[Row], int]:
    """The warm-up's mail, and when it is over. It brings about as many messages and bytes a second as the mission."""
    named, used = {office.name: office for office in offices}, {frozenset(row[1:3]) for row in later}
    sizes = {}
    for (sender, recipient), history in histories(sorted(earlier, key=lambda row: row[0])).items():
        if frozenset((sender, recipient)) in used:
            is_thin = min(named[sender].up, named[recipient].down) <= FASTEST_FOR_STOCK_MBIT_S
            size = max(NOTE_BYTES, round(min(history.bytes, BYTES_FOR_STOCK) / BURSTS_FOR_STOCK))
            earns_stock = is_thin and round(history.bursts) >= BURSTS_FOR_STOCK
            sizes[sender, recipient] = [size] * BURSTS_FOR_STOCK if earns_stock else [NOTE_BYTES]

    link_ms: dict[tuple[str, str], float] = defaultdict(float)
    for (sender, recipient), each in sizes.items():
        link_ms[sender, "up"] += sum(each) * 8e-3 / named[sender].up
        link_ms[recipient, "down"] += sum(each) * 8e-3 / named[recipient].down
    messages = max(sum(map(len, sizes.values())), sum(map(sum, sizes.values())) / MISSION_BYTES)
    paced_ms = messages / (len(offices) * mission.MESSAGES_PER_OFFICE_HOUR) * HOUR_MS
    length_ms = max(paced_ms, max(link_ms.values(), default=0) / LINK_LOAD, 3 * BURSTS_FOR_STOCK * BURST_GAP_MS)

    rows: list[Row] = []
    for pair, each in sizes.items():
        phase = rng.random()
        rows += [(int((turn + phase) * length_ms / len(each)), *pair, size) for turn, size in enumerate(each)]
    return rows, round(length_ms) + SETTLE_MS
