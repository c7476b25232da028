#!/usr/bin/env python3
"""Play the mission on real processes, and print where its messages' wait and its nodes' time go.

Waits are those of the run's second half. Other options go to variants.py: `--load 3 --links 3`, or `--warm`.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf
from pathlib import Path

import floor
from measure import HERE, Run, label

# Reading every thread of 3,600 nodes would itself take a core.
ONE_NODE_IN = 30
MARKS = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "last": 1.0}


@dataclass
class Look:
    """At one moment. Ticks and nanoseconds are totals so far, and `on_disk` counts the nodes that wait for it."""

    at: float
    ticks: list[int]
    written_kib: int
    running: Counter[str] = field(default_factory=Counter)
    runnable: Counter[str] = field(default_factory=Counter)
    on_disk: Counter[str] = field(default_factory=Counter)
    nodes: Counter[str] = field(default_factory=Counter)


def watched_nodes(folder: Path) -> dict[Path, str]:
    """The role of each. The lab numbers the nodes' folders, headquarters first among the offices."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, ValueError):
            words = (process / "cmdline").read_text().split("\0")
            if (home := Path(words[words.index("--dir") + 1])).parent == folder:
                found[int(home.name)] = process, "office" if (home / "token").exists() else "relay"
    first = min((number for number, (_, role) in found.items() if role == "office"), default=None)
    chosen = {number: it for number, it in found.items() if number % ONE_NODE_IN == ONE_NODE_IN - 1 or number == first}
    return {process: "hq" if number == first else role for number, (process, role) in chosen.items()}


def look(nodes: dict[Path, str], at: float) -> Look:
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    seen = Look(at, ticks, int(Path("/proc/vmstat").read_text().partition("pgpgout")[2].split()[0]))
    for process, role in nodes.items():
        with suppress(OSError):  # It has left.
            tasks = [((it / "schedstat").read_text(), (it / "stat").read_text()) for it in (process / "task").iterdir()]
            seen.running[role] += sum(int(times.split()[0]) for times, _ in tasks)
            seen.runnable[role] += sum(int(times.split()[1]) for times, _ in tasks)
            seen.on_disk[role] += any(stat.rpartition(")")[2].split()[0] == "D" for _, stat in tasks)
            seen.nodes[role] += 1
    return seen


def watch(lab: subprocess.Popen[bytes], folder: Path) -> list[Look]:
    """Waits for the lab to end."""
    start, looks, grown_at = time.monotonic(), [], 0.0
    nodes: dict[Path, str] = {}
    while lab.poll() is None:
        # Nodes start in bursts, and offices last, so the choice is made again until it has not grown for a while.
        if "office" not in nodes.values() or time.monotonic() < grown_at + 10:
            time.sleep(3)
            count, nodes = len(nodes), watched_nodes(folder)
            grown_at = time.monotonic() if len(nodes) > count else grown_at
        time.sleep(0.25)
        looks.append(look(nodes, time.monotonic() - start))
    return looks


def print_phases(run: Run, rows: list[int]) -> None:
    phases: dict[str, Callable[[int], float]] = {
        "send to readable": lambda row: run.waits[row],
        "the floor": lambda row: run.floor[row],
        "an ideal sender of shares": lambda row: run.ideal[row],
        "send to accepted": lambda row: run.accepted[row] - run.due[row],
        "accepted to readable": lambda row: run.read[row] - run.accepted[row] if run.read[row] < inf else inf,
    }
    print("ms", *MARKS, sep=" | ")
    for name, of in phases.items():
        print(name, *(f"{floor.percentile(list(map(of, rows)), mark):.0f}" for mark in MARKS.values()), sep=" | ")


def print_tail(run: Run, rows: list[int]) -> None:
    met = {frozenset((row["from"], row["to"])) for row in run.read_in_warm_up}
    firsts = {frozenset(run.pair(row)): row for row in reversed(run.rows)}
    first_rows = {row for pair, row in firsts.items() if pair not in met}
    slowest, latest = (
        sorted(rows, key=key)[-max(1, len(rows) // 100) :]
        for key in (lambda row: run.waits[row], lambda row: run.waits[row] - run.ideal[row])
    )
    traits: dict[str, Callable[[int], float]] = {
        "mean wait, ms": lambda row: run.waits[row],
        "its floor": lambda row: run.floor[row],
        "shares' further bytes": lambda row: run.ideal[row] - run.floor[row],
        "until accepted": lambda row: run.accepted[row] - run.due[row],
        "mean KB": lambda row: int(run.traffic[row]["bytes"]) / 1e3,
        "% by satellite": lambda row: 100 * (not run.is_off_satellite(row)),
        "% first contacts": lambda row: 100 * (row in first_rows),
        "% of hq": lambda row: 100 * run.of_hub(row),
    }
    print("messages | all | slowest 1% | 1% furthest over ideal")
    for name, of in traits.items():
        print(name, *(f"{mean(map(of, group)):.0f}" for group in (rows, slowest, latest)), sep=" | ")


def print_nodes(run: Run, workload: Path, looks: list[Look]) -> None:
    mbit_s = {row["name"]: float(row["up_mbit_s"]) for row in floor.table(workload, "offices")}
    mbit_s |= {row["name"]: float(row["mbit_s"]) for row in floor.table(workload, "relays")}
    names = {"hq": run.offices[:1], "office": run.offices[1:], "relay": list(mbit_s.keys() - set(run.offices))}
    first, last, length_ms = looks[0], looks[-1], run.warm_up_ms + run.due[-1]
    print("% of a node's time | computing | waiting for a core | on disk | uplink busy")
    for role, group in names.items():
        # A node that leaves takes its totals along, so only steps with the same nodes count.
        steps = [(a, b) for a, b in zip(looks, looks[1:], strict=False) if a.nodes[role] == b.nodes[role] > 0]
        node_ns = sum((b.at - a.at) * b.nodes[role] for a, b in steps) * 1e9
        shares = [
            sum(b.running[role] - a.running[role] for a, b in steps) / node_ns,
            sum(b.runnable[role] - a.runnable[role] for a, b in steps) / node_ns,
            mean(b.on_disk[role] / b.nodes[role] for _, b in steps),
            mean(int(run.nodes[name]["up_bytes"]) * 8e-3 / mbit_s[name] / length_ms for name in group),
        ]
        print(role, *(f"{100 * share:.2f}" for share in shares), sep=" | ")
    user, nice, system, idle, disk, hard, soft, stolen = (b - a for a, b in zip(first.ticks, last.ticks, strict=True))
    parts = {"user": user + nice, "kernel": system + hard + soft, "idle": idle, "iowait": disk, "stolen": stolen}
    print("machine:", ", ".join(f"{name} {100 * ticks / sum(parts.values()):.0f}%" for name, ticks in parts.items()))
    messages = len(run.rows) * (last.at - first.at) * 1e3 / run.due[-1]
    print(f"written: {(last.written_kib - first.written_kib) * 1.024 / messages:.0f} KB a message")


def mean(values: Iterable[float]) -> float:
    listed = list(values)
    return sum(listed) / len(listed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--lab", type=Path, default=HERE.parent / "target/release/splitmesh-lab")
    parser.add_argument("--scratch", type=Path, default=Path(tempfile.gettempdir()), help="for the nodes' folders")
    args, overrides = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=args.scratch.resolve(), prefix="measure-") as folder:
        workload, record = Path(folder, "workload"), Path(folder, "record")
        generate = [sys.executable, str(HERE / "variants.py"), "plain", str(workload), f"--seed={args.seed}"]
        subprocess.run([*generate, "--seconds=40", *overrides], stdout=sys.stderr, check=True)
        play = [str(args.lab), "run", str(workload), f"--out={record}", "--observe=10", "--drain-s=25"]
        with subprocess.Popen(play, stdout=sys.stderr) as lab:
            looks = watch(lab, record / "lab-nodes.tmp")
        if lab.returncode:
            sys.exit(lab.returncode)
        run, setup_s = Run(workload, record), json.loads((record / "run.json").read_text())["setup_s"]
        rows = [row for row in run.rows if 2 * run.due[row] >= run.due[-1]]
        print_phases(run, rows)
        print_tail(run, rows)
        zero_s = setup_s + run.warm_up_ms / 1e3
        print_nodes(run, workload, [it for it in looks if 0.5 <= (it.at - zero_s) * 1e3 / run.due[-1] <= 1])
        costs = run.costs()
        names = ("unread", "cpu_ms_a_message", "syncs_a_message")
        print(*(f"{label(name, run.warm_up_ms > 0)} {costs[name]:.1f}" for name in names), sep=", ")
        print(f"p99_over_floor {run.over_floor(rows)['p99_over_floor']:.3f}")


if __name__ == "__main__":
    main()
