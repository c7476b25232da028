#!/usr/bin/env python3
"""Write the mission workload: Tallbridge's network at full load, with jammers and churn."""

import argparse
import csv
import itertools
import math
import random
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# Positions on a plane where distance is one-way delay in milliseconds.
REGIONS = {
    "europe": (0, 0),
    "america": (-42, 0),
    "latam": (-62, -40),
    "west-africa": (-10, -45),
    "east-africa": (30, -55),
    "middle-east": (35, -18),
    "south-asia": (66, -25),
}
# (share of the field offices, up Mbit/s, down Mbit/s, one-way delay in ms)
FIELD_LINKS = [(0.45, 10, 80, 20), (0.30, 5, 20, 30), (0.20, 20, 20, 5), (0.05, 2, 8, 300)]
JAMMERS = [("drop", "1"), ("alter", "1"), ("hold", "20000"), ("replay", ""), ("forge", ""), ("misroute", "")]
OPERATORS = 12
MESSAGES_PER_OFFICE_HOUR = 2_000_000 / 3_000
MEAN_BURST = 1.25

Row = tuple[Any, ...]


@dataclass
class Office:
    name: str
    region: str
    up: float
    down: float
    delay: int
    activity: float
    parent: int


def make_regions() -> list[Row]:
    pairs = itertools.combinations_with_replacement(REGIONS, 2)
    return [(a, b, 4 + round(math.dist(REGIONS[a], REGIONS[b]))) for a, b in pairs]


def make_relays(rng: random.Random, count: int) -> list[Row]:
    homes = [["europe", *rng.sample(sorted(REGIONS), 2)] for _ in range(OPERATORS)]
    return [
        (f"relay-{i:04}", f"op-{i % OPERATORS:02}", rng.choice(homes[i % OPERATORS]), rng.choice([200, 1000, 1000]))
        for i in range(count)
    ]


def make_offices(rng: random.Random, count: int) -> list[Office]:
    """One headquarters, a country office for every 30, and field offices under those."""
    countries = max(2, count // 30)
    offices = [Office("hq", "europe", 1000, 1000, 1, 0.08 * count, 0)]
    for i in range(countries):
        offices.append(Office(f"country-{i:03}", rng.choice(list(REGIONS)[2:]), 100, 100, 5, 8.0, 0))
    while len(offices) < count:
        parent = rng.randint(1, countries)
        _, up, down, delay = rng.choices(FIELD_LINKS, [link[0] for link in FIELD_LINKS])[0]
        activity = min(rng.paretovariate(1.5), 12) * min(up, 10) / 25
        offices.append(Office(f"field-{len(offices):05}", offices[parent].region, up, down, delay, activity, parent))
    return offices


def make_traffic(rng: random.Random, offices: list[Office], seconds: float, load: float) -> list[Row]:
    """Mostly up and down the hierarchy, in short bursts, with log-normal sizes."""
    children: dict[int, list[int]] = {}
    for i, office in enumerate(offices[1:], 1):
        children.setdefault(office.parent, []).append(i)
    weights = list(itertools.accumulate(office.activity for office in offices))
    bursts_per_s = load * len(offices) * MESSAGES_PER_OFFICE_HOUR / 3600 / MEAN_BURST
    rows: list[Row] = []
    now = 0.0
    while (now := now + rng.expovariate(bursts_per_s)) < seconds:
        sender, anyone = rng.choices(range(len(offices)), cum_weights=weights, k=2)
        parent = offices[sender].parent
        near = rng.choice(children.get(sender) or children[parent])
        recipient = rng.choices([parent, near, 0, anyone], [0.40, 0.30, 0.10, 0.20])[0]
        while recipient == sender:
            recipient = rng.randrange(len(offices))
        at = now
        while at < seconds:
            size = min(max(round(rng.lognormvariate(math.log(32_768), 1.5)), 4_096), 2_097_152)
            rows.append((round(at * 1000), offices[sender].name, offices[recipient].name, size))
            if rng.random() < 1 / MEAN_BURST:
                break
            at += rng.expovariate(5)
    return sorted(rows, key=lambda row: row[0])


def make_faults(rng: random.Random, relays: list[Row], seconds: float, churn: float, outage: bool) -> list[Row]:
    """Six jammers from the start; every relay that leaves is replaced 20 s later."""
    pool = rng.sample(relays, len(relays))
    rows: list[Row] = [(0, action, pool.pop()[0], arg) for action, arg in JAMMERS]
    now = 0.0
    while churn and pool and (now := now + rng.expovariate(len(relays) * churn / 3600)) < seconds:
        name, operator, region, rate = pool.pop()
        rows.append((round(now * 1000), "leave", name, ""))
        rows.append((round(now * 1000) + 20_000, "join", f"{name}-next", f"{operator} {region} {rate}"))
    if outage:
        operator = rng.choice(relays)[1]
        rows += [(round(seconds * 400), "cut", operator, ""), (round(seconds * 800), "heal", operator, "")]
    return sorted((row for row in rows if row[0] < seconds * 1000), key=lambda row: row[0])


def write(path: Path, header: str, rows: Iterable[Row]) -> None:
    with path.open("w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([header.split(","), *rows])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("out", type=Path, help="folder to write")
    parser.add_argument("--seed", type=int, required=True, help="use a new one for each measurement")
    parser.add_argument("--offices", type=int, default=3000, help="offices")
    parser.add_argument("--relays", type=int, default=600, help="relays, over 12 operators")
    parser.add_argument("--seconds", type=float, default=300, help="length of the traffic")
    parser.add_argument("--load", type=float, default=1, help="multiple of the mission's rate for each office")
    parser.add_argument("--links", type=int, default=1, help="multiple of every link's rate, for runs at high load")
    parser.add_argument("--churn", type=float, default=0.05, help="fraction of relays that leave each hour")
    parser.add_argument("--outage", action="store_true", help="one operator goes silent for 40%% of the run")
    args = parser.parse_args()

    rng = random.Random(args.seed)
    relays, offices = make_relays(rng, args.relays), make_offices(rng, args.offices)
    args.out.mkdir(parents=True, exist_ok=True)
    write(args.out / "regions.csv", "a,b,delay_ms", make_regions())
    write(args.out / "traffic.csv", "at_ms,from,to,bytes", make_traffic(rng, offices, args.seconds, args.load))
    relays = [(name, operator, region, rate * args.links) for name, operator, region, rate in relays]
    write(args.out / "relays.csv", "name,operator,region,mbit_s", relays)
    write(
        args.out / "offices.csv",
        "name,region,up_mbit_s,down_mbit_s,delay_ms,blocked_operators",
        [(o.name, o.region, o.up * args.links, o.down * args.links, o.delay, "") for o in offices],
    )
    write(
        args.out / "faults.csv",
        "at_ms,action,target,arg",
        make_faults(rng, relays, args.seconds, args.churn, args.outage),
    )


if __name__ == "__main__":
    main()
