#!/usr/bin/env python3
"""Play each kind of outage on several seeds, and print the worst figures and every run that misses a target.

A stall is a message's wait beyond its floor. Each outage has a control: the same traffic on a network that only ever
had the survivors. Other options go to variants.py, as `--offices 30 --relays 240 --seconds 340`, which is the default.
"""

import argparse
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from math import inf
from pathlib import Path

from measure import HERE, SMALL_BYTES, Figures, Run

ROWS = {
    "2-operators": "operators-out --operators 2",
    "4-operators": "operators-out --operators 4",
    "6-operators": "operators-out --operators 6",
    "region": "region-out --operators 6",
    "half": "half-out",
    "country": "country-blocked",
    "too-few": "too-few",
}
HOWS = ["kill", "pause", "cut"]
SIZE = ["--offices=30", "--relays=240", "--seconds=340"]
TARGETS = {"lost": 0, "small_stall_s": 5, "other_stall_s": 10, "p99_over_control": 1.15, "office_s": 5, "pair_s": 5}
# Networks that run side by side would run out of ports.
OWN_PORTS = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


@dataclass(frozen=True)
class Case:
    row: str
    seed: int
    is_control: bool = False

    @property
    def how(self) -> str:
        return HOWS[(self.seed + list(ROWS).index(self.row)) % len(HOWS)]

    @property
    def control(self) -> "Case | None":
        return None if self.row == "too-few" else Case(self.row, self.seed, is_control=True)


def play(args: argparse.Namespace, overrides: list[str], folder: Path, case: Case) -> Run:
    own = folder / f"{case.row}-{case.seed}{'-control' * case.is_control}"
    workload, record = own / "workload", own / "record"
    kind, *options = ROWS[case.row].split()
    options += [f"--seed={case.seed}", f"--how={case.how}", *["--survivors"] * case.is_control, *SIZE, *overrides]
    subprocess.run([sys.executable, HERE / "variants.py", kind, workload, *options], check=True)
    if args.simulate:
        lab = [args.lab, "sim", f"--seed={case.seed}", "--idle-s=0", "--tcp-backoff", "--jobs=1"]
    else:
        lab = [*OWN_PORTS * (args.jobs > 1), args.lab, "run"]
    played = subprocess.run([*lab, workload, f"--out={record}", "--observe=10"], capture_output=True, text=True)
    if played.returncode:
        print(f"{case} ended with status {played.returncode}:\n{played.stdout[-2000:]}{played.stderr[-2000:]}")
    played.check_returncode()
    return Run(workload, record)


def longest_stalls(run: Run, label: str = "") -> Figures:
    large = {run.pair(row) for row in run.rows if int(run.traffic[row]["bytes"]) > SMALL_BYTES}
    figures = {f"{label}small_stall_s": 0.0, f"{label}other_stall_s": 0.0}
    for row in run.rows:
        name = f"{label}{'other' if run.pair(row) in large else 'small'}_stall_s"
        figures[name] = max(figures[name], (run.waits[row] - run.floor[row]) / 1e3)
    return figures


def against_control(run: Run, control: Run) -> Figures:
    """p99 is of the mail that is due from 10 s into the outage until its end. In a block, it is of blocked offices'."""
    (begin, end), blocked = run.blackout(), {fault["target"] for fault in run.faults if fault["action"] == "block"}
    rows = [row for row in run.rows if begin + 10_000 <= run.due[row] < end]
    rows = [row for row in rows if not blocked or blocked.intersection(run.pair(row))]
    ratio = run.wait(rows, 0.99) / control.wait(rows, 0.99)
    return longest_stalls(run) | {"p99_over_control": ratio} | longest_stalls(control, "control_")


def after_return(run: Run) -> Figures:
    """From the relays' return until each office, and each pair, has had a waiting message read, less its floor."""
    _, end = run.blackout()
    first_waiting = {run.pair(row): row for row in reversed(run.rows) if run.due[row] < end <= run.read[row]}
    pairs = {pair: (run.read[row] - end - run.floor[row]) / 1e3 for pair, row in first_waiting.items()}
    offices = {sender: wait for (sender, _), wait in sorted(pairs.items(), key=lambda item: -item[1])}
    late = sum(wait > TARGETS["pair_s"] for wait in pairs.values())
    return {"office_s": max(offices.values()), "pair_s": max(pairs.values()), "late_pairs_%": 100 * late / len(pairs)}


def judge(case: Case, runs: dict[Case, Run]) -> Figures:
    run = runs[case]
    waits = against_control(run, runs[case.control]) if case.control else after_return(run)
    return {"lost": max(run.failed, run.read.count(inf))} | waits


def words(figures: Figures) -> str:
    return " ".join(f"{name}={round(value, 2):g}" for name, value in figures.items())


def parse_args() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--seed", type=int, required=True, help="the first; use new ones for each measurement")
    parser.add_argument("--seeds", type=int, default=3, help="how many; relays are killed, paused and cut by turns")
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--jobs", type=int, default=1, help="networks at once; on real processes, over 1 takes root")
    parser.add_argument("--simulate", action="store_true", help="under virtual time")
    parser.add_argument("--lab", type=Path, default=HERE.parent / "target/release/splitmesh-lab")
    parser.add_argument("--scratch", type=Path, help="for the nodes' folders")
    parser.add_argument("--keep", type=Path, help="leave the workloads and records in this folder")
    args, overrides = parser.parse_known_args()
    if not args.lab.is_file():
        parser.error(f"{args.lab} is missing: run `cargo build --release`, or give --lab")
    if min(args.seeds, args.jobs) < 1:
        parser.error("--seeds and --jobs must be 1 or more")
    return args, overrides


def main() -> None:
    args, overrides = parse_args()
    outages = [Case(row, seed) for row in args.rows for seed in range(args.seed, args.seed + args.seeds)]
    cases = [case for outage in outages for case in (outage, outage.control) if case]
    with tempfile.TemporaryDirectory(dir=args.scratch) as scratch, ProcessPoolExecutor(args.jobs) as pool:
        played = pool.map(partial(play, args, overrides, args.keep or Path(scratch)), cases)
        runs = dict(zip(cases, played, strict=True))
    for row in args.rows:
        judged = {case: judge(case, runs) for case in outages if case.row == row}
        worst = {name: max(figures[name] for figures in judged.values()) for name in next(iter(judged.values()))}
        missed = [case for case, it in judged.items() if any(it.get(name, 0) > most for name, most in TARGETS.items())]
        print(f"{row}: {len(judged) - len(missed)} of {len(judged)} hold; worst: {words(worst)}")
        for case in missed:
            print(f"  missed on seed {case.seed}{f' ({case.how})' * (row != 'country')}: {words(judged[case])}")


if __name__ == "__main__":
    main()
