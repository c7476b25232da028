"""What a node's process and disk use, and whether the end of a run is as its early part was."""

import re
import shutil
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from statistics import median, quantiles
from time import monotonic

from processes import Node

MIB = 1 << 20
HISTORY_BYTES = 660  # For each message sent: the most that docs/store.md gives.
# What the end may use: so many times the early figure, and so much more.
ALLOWED = {"memory": (1.2, 4 * MIB), "files": (1.0, 16), "disk": (1.1, 8 * MIB)}
ALLOWED_WAIT = (1.25, 0.05)
PARTS = 5
Span = tuple[float, float]


@dataclass
class Sample:
    at: float
    node: str
    measure: str
    value: int


def sample(node: Node, has_own_disk: bool) -> list[Sample]:
    """Nothing, while it is down. A small disk lies in memory, so only anonymous memory is counted."""
    values, process = {}, Path(f"/proc/{node.pid}")
    with suppress(OSError):
        if found := re.search(r"RssAnon:\s+(\d+)", (process / "status").read_text()):
            values = {"memory": int(found[1]) << 10, "files": len(list((process / "fd").iterdir()))}
            values |= {"disk": shutil.disk_usage(node.folder).used} if has_own_disk else {}
    return [Sample(monotonic(), node.name, measure, value) for measure, value in values.items()]


def growth(samples: list[Sample], early: Span, late: Span, sent_between: dict[str, int]) -> Iterator[tuple[str, bool]]:
    """A line for each node and measure, and whether its median stayed within bounds."""
    series: dict[tuple[str, str], list[Sample]] = {}
    for each in samples:
        series.setdefault((each.node, each.measure), []).append(each)
    for (node, measure), own in series.items():
        before, after = ([each.value for each in own if start <= each.at <= end] for start, end in (early, late))
        if not before or not after:
            yield f"{node} {measure}: not measured", False
            continue
        (times, more), unit = ALLOWED[measure], 1 if measure == "files" else MIB
        more += HISTORY_BYTES * sent_between.get(node.partition("#")[0], 0) * (measure == "disk")
        first, last, most = median(before) / unit, median(after) / unit, (median(before) * times + more) / unit
        yield f"{node} {measure}: {first:.1f}, then {last:.1f}, of at most {most:.1f}", last <= most


def slowing(waits: list[tuple[float, float]], early: Span, late: Span) -> Iterator[tuple[str, bool]]:
    """Age slows every part of the end, and a fault or a busy machine only some. So its best part is judged."""

    def by_part(span: Span, percentile: int) -> list[float]:
        step = (span[1] - span[0]) / PARTS
        parts = ([wait for at, wait in waits if (at - span[0]) // step == part] for part in range(PARTS))
        return [quantiles(part, n=100)[percentile - 1] if len(part) > 1 else float("inf") for part in parts]

    for percentile in (50, 99):
        before, after = by_part(early, percentile), by_part(late, percentile)
        most = median(before) * ALLOWED_WAIT[0] + ALLOWED_WAIT[1]
        shown = ", then ".join(" ".join(f"{wait:.2f}" for wait in parts) for parts in (before, after))
        yield f"p{percentile} of waits in seconds: {shown}, the least at most {most:.2f}", min(after) <= most < 1e9


def summary(samples: list[Sample], waits: list[float]) -> str:
    def medians(measure: str) -> str:
        own = [each for each in samples if each.measure == measure]
        nodes = sorted({each.node for each in own})
        return " ".join(f"{median(each.value for each in own if each.node == node) / MIB:.1f}" for node in nodes)

    p50, p99 = (quantiles(waits, n=100)[at] if len(waits) > 1 else float("inf") for at in (49, 98))
    return f"MiB of memory {medians('memory')}, and of disk {medians('disk')}; waits p50 {p50:.2f} s, p99 {p99:.2f} s"
