#!/usr/bin/env python3
"""Play one case on real processes, and print its figures, the headline last.

The figures come from the record and floor.py, so the lab of any version can be measured. Other options go to
variants.py, and override the case's: `--offices 300 --seconds 60` makes the large cases fit a small machine.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from itertools import groupby, takewhile
from math import inf
from pathlib import Path

import floor
import threads

HERE = Path(__file__).resolve().parent
Figures = dict[str, float]
# An office whose link has this much delay one way is on a satellite.
SATELLITE_MS = 250
SMALL_BYTES = 65_536


class Run:
    """One workload and its record. A message that was never read is infinitely late.

    A warm-up's messages are left out, and times count from its end. But the record's costs are those of the whole run.
    """

    def __init__(self, workload: Path, record: Path, samples: Sequence[threads.Sample] = ()) -> None:
        self.warm_up_ms = zero = floor.warm_up_ms(workload)
        setup_s = json.loads((record / "run.json").read_text())["setup_s"] if samples else 0
        self.samples = [sample for sample in samples if sample.at >= setup_s]
        self.offices = [row["name"] for row in floor.table(workload, "offices")]
        self.on_satellite = {
            o["name"] for o in floor.table(workload, "offices") if float(o["delay_ms"]) >= SATELLITE_MS
        }
        self.outages = floor.outages(workload)
        for spans in self.outages.values():
            spans[:] = [(begin - zero, end - zero) for begin, end in spans]
        self.played = floor.table(workload, "traffic")
        first = sum(float(row["at_ms"]) < zero for row in self.played)
        self.traffic = self.played[first:]
        self.due = [float(row["at_ms"]) - zero for row in self.traffic]
        first_read = {row["id"]: float(row["at_ms"]) - zero for row in reversed(floor.table(record, "received"))}
        sent = floor.table(record, "sent")
        # An earlier hour that never arrived would leave the network cold.
        if any(row["id"] not in first_read for row in sent[:first]):
            print("warning: some of the warm-up's mail was never read", file=sys.stderr)
        self.read_in_warm_up = [
            it for it, row in zip(self.played[:first], sent, strict=False) if row["id"] in first_read
        ]
        sent = sent[first:]
        self.read = [first_read.get(row["id"], inf) for row in sent]
        self.accepted = [float(row["accepted_ms"] or inf) - zero for row in sent]
        self.failed = sum(row["state"] == "failed" for row in sent)
        self.faults = [
            row | {"at_ms": str(max(0, float(row["at_ms"]) - zero))} for row in floor.table(workload, "faults")
        ]
        self.waits = [read - due for read, due in zip(self.read, self.due, strict=True)]
        self.floor = floor.floor_waits(workload)[first:]
        self.ideal = floor.floor_waits(workload, is_shared=True)[first:]
        self.nodes = {row["name"]: row for row in floor.table(record, "nodes")}
        self.rows = range(len(self.traffic))

    def over_floor(self, rows: Iterable[int], label: str = "") -> Figures:
        waits, floors, ideals = zip(*((self.waits[row], self.floor[row], self.ideal[row]) for row in rows), strict=True)
        figures: Figures = {}
        for name, fraction in (("p50", 0.5), ("p99", 0.99)):
            wait = floor.percentile(list(waits), fraction)
            figures[f"{label}{name}_ms"] = wait
            figures[f"{label}{name}_over_ideal"] = wait / floor.percentile(list(ideals), fraction)
            figures[f"{label}{name}_over_floor"] = wait / floor.percentile(list(floors), fraction)
        return figures

    def of_hub(self, row: int) -> bool:
        return self.offices[0] in (self.traffic[row]["from"], self.traffic[row]["to"])

    def is_off_satellite(self, row: int) -> bool:
        return not {self.traffic[row]["from"], self.traffic[row]["to"]} & self.on_satellite

    def wait(self, rows: Iterable[int], fraction: float) -> float:
        return floor.percentile([self.waits[row] for row in rows], fraction)

    def stalls(self) -> Figures:
        """p99 for each 10 s, and the longest wait beyond the floor: of any pair, and of those with small mail alone."""
        steps = groupby(self.rows, key=lambda row: 10 * int(self.due[row] // 10_000))
        figures = {f"p99_ms_from_{start}_s": self.wait(rows, 0.99) for start, rows in steps}
        large = {self.pair(row) for row in self.rows if int(self.traffic[row]["bytes"]) > SMALL_BYTES}
        for label, rows in (("", self.rows), ("small_", [row for row in self.rows if self.pair(row) not in large])):
            figures[f"{label}longest_stall_ms"] = max((self.waits[row] - self.floor[row] for row in rows), default=0)
        return figures

    def pair(self, row: int) -> tuple[str, str]:
        return self.traffic[row]["from"], self.traffic[row]["to"]

    def blackout(self) -> tuple[float, float]:
        """From the first fault to the last, but for jammers and churn."""
        times = [float(fault["at_ms"]) for fault in self.faults if fault["action"] not in ("leave", "join")]
        return min(filter(None, times)), max(times)

    def costs(self) -> Figures:
        offices = set(self.offices)
        up_bytes = sum(int(node["up_bytes"]) for name, node in self.nodes.items() if name.partition("#")[0] in offices)
        hub = [node for name, node in self.nodes.items() if name.partition("#")[0] == self.offices[0]]
        hub_read = sum(self.offices[0] in (row["from"], row["to"]) for row in self.read_in_warm_up)
        hub_read = max(1, hub_read + sum(self.of_hub(row) and self.read[row] < inf for row in self.rows))
        return {
            "unread": self.read.count(inf),
            "cpu_ms_a_message": 1e3 * sum(float(node["cpu_s"]) for node in self.nodes.values()) / len(self.played),
            "syncs_a_message": sum(int(node.get("syncs", 0)) for node in self.nodes.values()) / len(self.played),
            "uplink_bytes_a_byte": up_bytes / sum(int(row["bytes"]) for row in self.played),
            "hub_syncs_a_message": sum(int(node.get("syncs", 0)) for node in hub) / hub_read,
            "hub_cpu_us_a_message": 1e6 * sum(float(node["cpu_s"]) for node in hub) / hub_read,
        }

    def processors(self) -> Figures:
        """Who takes them: the other nodes, and each kind of thread of the first office."""
        offices, ms_a_message = set(self.offices), 1e3 / len(self.played)
        figures = {"relays_ms_a_message": 0.0, "other_offices_ms_a_message": 0.0}
        for name, node in self.nodes.items():
            if (office := name.partition("#")[0]) != self.offices[0]:
                kind = "other_offices" if office in offices else "relays"
                figures[f"{kind}_ms_a_message"] += float(node["cpu_s"]) * ms_a_message
        if not self.samples:
            return figures
        first, last = self.samples[0], max(self.samples, key=lambda sample: sample.running.total())
        busy = [sample for sample in self.samples if sample.at <= first.at + (self.warm_up_ms + self.due[-1]) / 1e3][-1]
        figures["idle_cores"] = (busy.idle - first.idle) / (busy.at - first.at)
        figures["written_mb_a_second"] = (busy.written_mb - first.written_mb) / (busy.at - first.at)
        for name, ran_ns in reversed((last.running - first.running).most_common(6)):
            waited_ns = last.waiting_for_a_core[name] - first.waiting_for_a_core[name]
            figures[f"{name}_waiting_ms_a_message"] = waited_ns / 1e9 * ms_a_message
            figures[f"{name}_ms_a_message"] = ran_ns / 1e9 * ms_a_message
        return figures | {"machine_start_s": first.running["machine"] / 1e9}


@dataclass(frozen=True)
class Bench:
    lab: Path
    verb: list[str]
    seed: int
    scratch: Path
    variant: list[str]
    options: list[str]
    played: list[Path] | None
    own_cores: int
    others_in: Path | None

    def play(self, *more: str) -> Run:
        if self.played:
            return Run(self.played[0], self.played[1])
        with (
            tempfile.TemporaryDirectory(dir=self.scratch, prefix="measure-") as folder,
            tempfile.TemporaryDirectory(dir=self.others_in or self.scratch, prefix="measure-") as others,
        ):
            workload, record = Path(folder, "workload"), Path(folder, "record")
            kind, *options = self.variant
            generate = [sys.executable, str(HERE / "variants.py"), kind, str(workload), f"--seed={self.seed}"]
            play = [str(self.lab), *self.verb, str(workload), f"--out={record}", *self.options]
            hub = record / "lab-nodes.tmp"
            if self.others_in:
                hub = Path(folder, "hub")
                hub.mkdir()
                play += [f"--data={others}", f"--first-office-data={hub}"]
            if status := subprocess.run([*generate, *options, *more], stdout=sys.stderr).returncode:
                sys.exit(status)
            cores = sorted(os.sched_getaffinity(0))
            other_cores = ",".join(map(str, cores[self.own_cores :]))
            with subprocess.Popen(["taskset", "--cpu-list", other_cores, *play], stdout=sys.stderr) as lab:
                samples = threads.watch(lab, hub, set(cores[: self.own_cores])) if self.verb == ["run"] else []
            if lab.returncode:
                sys.exit(lab.returncode)
            return Run(workload, record, samples)

    def play_calm(self) -> Run:
        """The same seed's traffic, with no faults but the mission's jammers and churn."""
        return replace(self, variant=["plain", *self.variant[1:]]).play()


def waits(bench: Bench) -> Figures:
    run = bench.play()
    return run.costs() | run.stalls() | run.over_floor(run.rows)


def hub_part(bench: Bench) -> Figures:
    run = bench.play()
    hub = run.processors() | {"peak_rss_mb": float(run.nodes[run.offices[0]]["peak_rss_mb"])}
    for label, end in (("out", "from"), ("in", "to")):
        rows = [row for row in run.rows if run.traffic[row][end] == run.offices[0]]
        hub[f"{label}_accepted_p99_ms"] = floor.percentile([run.accepted[row] - run.due[row] for row in rows], 0.99)
        for quarter, group in groupby(rows, key=lambda row: 1 + int(4 * run.due[row] / (run.due[-1] + 1))):
            hub[f"{label}_p99_ms_in_quarter_{quarter}"] = run.wait(group, 0.99)
    return run.costs() | hub | run.over_floor(run.rows)


def second_half(bench: Bench) -> Figures:
    run = bench.play()
    late = (row for row in run.rows if 2 * run.due[row] >= run.due[-1])
    return run.processors() | run.costs() | run.stalls() | run.over_floor(late)


def cpu(bench: Bench) -> Figures:
    costs = bench.play().costs()
    return {name: costs[name] for name in ("unread", "syncs_a_message", "cpu_ms_a_message")}


def hub_cpu(bench: Bench) -> Figures:
    run = bench.play()
    return run.processors() | {"p50_ms": run.wait(run.rows, 0.5), "p99_ms": run.wait(run.rows, 0.99)} | run.costs()


def roll_call(bench: Bench) -> Figures:
    run = bench.play()
    size, _ = Counter(row["bytes"] for row in run.traffic if row["bytes"] != "4096").most_common(1)[0]
    return run.costs() | run.over_floor(row for row in run.rows if run.traffic[row]["bytes"] == size)


def around_outages(bench: Bench) -> Figures:
    run = bench.play()

    def both_up(row: int) -> bool:
        spans = run.outages[run.traffic[row]["from"]] + run.outages[run.traffic[row]["to"]]
        return not any(run.due[row] < end and begin <= run.due[row] + run.floor[row] for begin, end in spans)

    rows = list(filter(both_up, run.rows))
    figures = run.costs() | run.stalls() | run.over_floor(run.rows) | run.over_floor(rows, "both_up_")
    return figures | {"both_up_p99_over_calm": run.wait(rows, 0.99) / bench.play_calm().wait(rows, 0.99)}


def operator_crash(bench: Bench) -> Figures:
    """What the crash adds to the median of the same messages, in the worst 10 s."""
    run, calm = bench.play(), bench.play_calm()
    starts = range(0, max(1, round(run.due[-1]) - 10_000), 1000)
    windows = ([row for row in run.rows if start <= run.due[row] < start + 10_000] for start in starts)
    added = max(run.wait(rows, 0.5) - calm.wait(rows, 0.5) for rows in windows)
    return run.costs() | {"p99_over_calm": run.wait(run.rows, 0.99) / calm.wait(run.rows, 0.99), "added_p50_ms": added}


def against(run: Run, control: Run, name: str) -> Figures:
    """The stalls, and p99 from 10 s into the blackout until its end, over that of the same messages in `control`."""
    begin, end = run.blackout()
    rows = [row for row in run.rows if begin + 10_000 <= run.due[row] < end]
    figures = {f"{name}_{label}": value for label, value in control.stalls().items() if "stall" in label}
    figures[f"p99_over_{name}"] = run.wait(rows, 0.99) / control.wait(rows, 0.99)
    return run.costs() | {"failed": run.failed} | figures | run.stalls()


def blackout(bench: Bench) -> Figures:
    return against(bench.play(), bench.play("--survivors"), "survivors")


def flapping(bench: Bench) -> Figures:
    return against(bench.play(), replace(bench, variant=["operators-out", *bench.variant[1:]]).play(), "staying_out")


def too_few(bench: Bench) -> Figures:
    """From the relays' return until each pair that waited has had a message read, less that message's floor."""
    run = bench.play()
    _, end = run.blackout()
    first_waiting = {run.pair(row): row for row in reversed(run.rows) if run.due[row] < end <= run.read[row]}
    moved = [run.read[row] - end - run.floor[row] for row in first_waiting.values()]
    figures = {"failed": run.failed, "moves_p50_ms": floor.percentile(moved, 0.5), "moves_longest_ms": max(moved)}
    return run.costs() | run.stalls() | figures


def office_hours(bench: Bench) -> Figures:
    """With mailboxes and without. The floor knows of none, so waits are given as they are."""
    figures: Figures = {}
    for label, more in (("without_", ["--no-mailboxes"]), ("", [])):
        run = bench.play(*more)
        ends = [(run.traffic[row]["from"], run.traffic[row]["to"]) for row in run.rows]
        always_on = [row for row in run.rows if not any(run.outages[office] for office in ends[row])]
        costs = run.costs()
        figures |= {
            f"{label}messages": len(run.rows),
            f"{label}uplink_bytes_a_byte": costs["uplink_bytes_a_byte"],
            f"{label}always_on_p50_ms": run.wait(always_on, 0.5),
            f"{label}always_on_p99_ms": run.wait(always_on, 0.99),
            f"{label}p99_ms": run.wait(run.rows, 0.99),
            f"{label}unread": costs["unread"],
        }
    return figures


def cold_start(bench: Bench) -> Figures:
    run = bench.play()
    return {"uplink_mb": int(run.nodes["field"]["up_bytes"]) / 1e6, "wait_ms": run.waits[0]}


def urgent(bench: Bench) -> Figures:
    run = bench.play()
    notes = [run.waits[row] for row in run.rows if run.traffic[row]["priority"] == "urgent"]
    return {"urgent_p50_ms": floor.percentile(notes, 0.5), "urgent_longest_ms": max(notes)}


def jammed(bench: Bench) -> Figures:
    honest, cunning = (floor.percentile(bench.play(*more).waits, 0.9) for more in (["--no-faults"], []))
    return {"honest_p90_ms": honest, "jammed_p90_ms": cunning, "added_p90_ms": cunning - honest}


def read_a_second(run: Run, begin: float, end: float) -> float:
    """Between two fractions of the traffic's time."""
    begin, end = begin * run.due[-1], end * run.due[-1]
    return 1e3 * sum(begin <= at < end for at in run.read) / (end - begin)


def one_rate(bench: Bench) -> Figures:
    """One step of `overload`, and where its time went."""
    run = bench.play()
    thirds = {f"read_a_second_in_third_{n + 1}": read_a_second(run, n / 3, (n + 1) / 3) for n in range(3)}
    peak_mb = max(float(node["peak_rss_mb"]) for name, node in run.nodes.items() if name.partition("#")[0] == "hq")
    return run.costs() | run.processors() | {"peak_rss_mb": peak_mb} | thirds


def overload(bench: Bench) -> Figures:
    """Raises the rate until headquarters falls behind. The most that it delivered is its limit."""

    def deliver(rate: float) -> tuple[float, float]:
        """Messages read a second after the first third of the traffic, and headquarters' peak memory."""
        run = bench.play(f"--rate={rate}")
        return read_a_second(run, 1 / 3, 1), float(run.nodes["hq"]["peak_rss_mb"])

    rate = float([option for option in bench.variant if option.startswith("--rate=")][-1].partition("=")[2])
    best = 0.0
    while (best := max(best, deliver(rate)[0])) > 0.9 * rate:
        rate *= 1.4
    while True:
        (twice, twice_mb), (five, five_mb) = deliver(2 * best), deliver(5 * best)
        if max(twice, five) < 1.2 * best:
            break
        best = max(twice, five)  # A passing stall ended the search too early.
    figures = {"limit_a_second": best, "at_twice_a_second": twice, "at_five_times_a_second": five}
    return figures | {"peak_rss_mb": max(twice_mb, five_mb), "worst_over_limit": min(twice, five) / best}


def hub_load(bench: Bench) -> Figures:
    """A backlog that grows shows as a longer median in the last fifth than in the second."""
    run = bench.play()
    hub, end = list(filter(run.of_hub, run.rows)), run.due[-1]
    second, last = (run.wait((row for row in hub if n <= 5 * run.due[row] / end <= n + 1), 0.5) for n in (1, 4))
    hub_p99, other_p99 = run.wait(hub, 0.99), run.wait((row for row in run.rows if not run.of_hub(row)), 0.99)
    figures = {"million_an_hour": 3.6 * len(run.rows) / end, "hub_p50_late_over_early": last / second}
    figures |= {"hub_p99_ms": hub_p99, "other_p99_ms": other_p99, "hub_over_other": hub_p99 / other_p99}
    return run.costs() | figures


def hub_rate(bench: Bench) -> Figures:
    """Messages a second, over 5 s of a rising load: the most read, and the most offered before p90 passed 1.5 s."""
    run = bench.play()
    steps = [list(rows) for _, rows in groupby(run.rows, key=lambda row: run.due[row] // 5000)]
    held = takewhile(lambda rows: run.wait(rows, 0.9) < 1500, steps)
    read = Counter(at // 5000 for at in run.read if at < inf)
    figures = {"most_offered_a_second": max(map(len, steps)) / 5, "most_read_a_second": max(read.values()) / 5}
    return figures | {"held_a_second": max(map(len, held), default=0) / 5}


def member_dies(bench: Bench) -> Figures:
    """Headquarters' mail that was due in the 10 s before the death, and in the 10 s after it."""
    run = bench.play()
    death = next(float(fault["at_ms"]) for fault in run.faults if "#" in fault["target"])
    hub = [row for row in run.rows if run.of_hub(row)]
    before, after = ([row for row in hub if 0 <= run.due[row] - start < 10_000] for start in (death - 10_000, death))
    sent = [row for row in after if run.traffic[row]["from"] == run.offices[0]]
    figures: Figures = {"unread": run.read.count(inf)}
    figures["longest_to_accepted_ms"] = max(run.accepted[row] - run.due[row] for row in sent)
    for label, rows in (("before", before), ("after", after)):
        figures[f"{label}_longest_over_floor_ms"] = max(run.waits[row] - run.floor[row] for row in rows)
        figures[f"{label}_p99_ms"] = run.wait(filter(run.is_off_satellite, rows), 0.99)
    return figures | {"p99_growth_ms": figures["after_p99_ms"] - figures["before_p99_ms"]}


def zone_outage(bench: Bench) -> Figures:
    """The headline is p99 over the floor in the worst minute, without the 10 s after the zone goes and returns."""
    run = bench.play()
    faults = [float(fault["at_ms"]) for fault in run.faults if "@" in fault["target"]]
    calm = [row for row in run.rows if not any(0 <= run.due[row] - at < 10_000 for at in faults)]
    last_ms = run.due[-1] - 1  # The few that are rounded up to the very end make no minute of their own.
    minutes = [run.over_floor(rows) for _, rows in groupby(calm, key=lambda row: min(run.due[row], last_ms) // 60_000)]
    times = [run.accepted[row] - run.due[row] for row in run.rows if run.traffic[row]["from"] == run.offices[0]]
    figures = {"accepted_p50_ms": floor.percentile(times, 0.5), "longest_to_accepted_ms": max(times)}
    worst = max(minute["p99_over_floor"] for minute in minutes)
    return run.costs() | run.stalls() | figures | {"worst_p99_over_floor": worst}


def accepting(bench: Bench) -> Figures:
    run = bench.play()
    times = [run.accepted[row] - run.due[row] for row in run.rows if run.traffic[row]["from"] == run.offices[0]]
    return {"accepted_p50_ms": floor.percentile(times, 0.5), "accepted_p99_ms": floor.percentile(times, 0.99)}


TENFOLD = "--load 10 --links 10 --members 3"
ZONES = "--members 6 --zones 3 --zone-delay-ms 10 --zone-outage"
LARGE = "--observe 10"
CROWD = "fan-in --offices 501 --relays 120 --seconds 20 --mbit-s 1000 --rate=466"
# What to compute, the arguments of variants.py, and those of `splitmesh-lab run`.
CASES: dict[str, tuple[Callable[[Bench], Figures], str, str]] = {
    "mission": (second_half, "plain --seconds 900", LARGE),
    "unknown-rates": (second_half, "plain --seconds 900", f"{LARGE} --unknown-rates"),
    "cpu": (cpu, "plain --seconds 60", f"{LARGE} --no-shaping"),
    "regular-files": (second_half, "regular-files --seconds 240", ""),
    "queued-notes": (waits, "queued-notes", ""),
    "pair-bursts": (waits, "pair-bursts --seconds 45 --bytes 4096", ""),
    "roll-call": (roll_call, "roll-call --seconds 40 --bytes 204800", LARGE),
    "cold-start": (cold_start, "cold-start", ""),
    "field-links": (waits, "field-links --seconds 120", f"{LARGE} --drain-s 300"),
    "long-bursts": (waits, "long-bursts --seconds 120", LARGE),
    "bulletins": (waits, "bulletins --seconds 120 --bytes 204800", LARGE),
    "large-operator": (waits, "large-operator --seconds 120", LARGE),
    "outages": (around_outages, "outages --seconds 120", LARGE),
    "operator-crash": (operator_crash, "operator-crash --seconds 60", LARGE),
    "operators-out": (blackout, "operators-out --seconds 340", LARGE),
    "region-out": (blackout, "region-out --seconds 340 --operators 6", LARGE),
    "half-out": (blackout, "half-out --seconds 340", LARGE),
    "country-blocked": (blackout, "country-blocked --seconds 340", LARGE),
    "blips": (blackout, "blips --seconds 120", LARGE),
    "flapping": (flapping, "flapping --seconds 120 --operators 1", LARGE),
    "too-few": (too_few, "too-few --seconds 120", LARGE),
    "office-hours": (office_hours, "office-hours", f"{LARGE} --drain-s 0"),
    "urgent": (urgent, "urgent --mbit-s 8", "--drain-s 15"),
    "urgent-restart": (urgent, "urgent --mbit-s 8 --restart", "--drain-s 15"),
    "urgent-thin": (urgent, "urgent --mbit-s 0.256", "--drain-s 30"),
    "urgent-thin-restart": (urgent, "urgent --mbit-s 0.256 --restart", "--drain-s 30"),
    "cunning-jammers": (jammed, "cunning-jammers --seconds 180 --relays 120 --bytes 204800", ""),
    "hub-part": (hub_part, "hub-part --load 10 --links 10 --seconds 40", "--observe 100"),
    "hub-cpu": (hub_cpu, f"{CROWD} --mixed", "--observe 100 --no-shaping"),
    "hub-cpu-notes": (hub_cpu, f"{CROWD} --bytes 4096", "--observe 100 --no-shaping"),
    "one-pair": (waits, "one-pair --relays 120 --offices 3 --seconds 10", "--observe 50 --no-shaping"),
    "hub-load": (hub_load, f"plain {TENFOLD} --seconds 300", "--observe 100"),
    "hub-rate": (hub_rate, "hub-ramp --load 25 --links 25 --members 3 --seconds 80", "--observe 100 --drain-s 0"),
    "member-dies": (member_dies, f"hub-part {TENFOLD} --seconds 60 --kill-member 1", "--observe 100"),
    "zone-outage": (zone_outage, f"plain {TENFOLD} {ZONES} --seconds 600", "--observe 100"),
    "hub-zone-outage": (zone_outage, f"hub-part {TENFOLD} {ZONES} --seconds 60", "--observe 100"),
    "accepting": (accepting, "hub-part --members 3 --seconds 60", LARGE),
    "overload-link": (overload, "fan-in --offices 41 --seconds 24 --mbit-s 100 --rate=150", f"{LARGE} --drain-s 0"),
    "overload-cpu": (
        overload,
        "fan-in --offices 21 --relays 120 --seconds 12 --mbit-s 1000 --bytes 4096 --rate=2000",
        "--observe 100 --drain-s 0 --no-shaping",
    ),
    "overload-core": (
        overload,
        "fan-in --offices 21 --relays 120 --seconds 12 --mbit-s 1000 --bytes 4096 --rate=8000",
        "--observe 100 --drain-s 0 --no-shaping --one-core hq",
    ),
    "overload-crowd": (
        overload,
        "fan-in --offices 3001 --relays 120 --seconds 24 --mbit-s 1000 --bytes 4096 --rate=1000",
        "--observe 100 --drain-s 0 --no-shaping --one-core hq",
    ),
}


def label(name: str, is_warm: bool) -> str:
    """The lab counts costs from time 0, so those of a warm run must not pass for the measured mail's."""
    return f"{name}_with_warm_up" if is_warm and name.endswith(("_a_message", "_a_byte")) else name


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--seed", type=int, required=True, help="use a new one for each measurement")
    parser.add_argument("--lab", type=Path, default=HERE.parent / "target/release/splitmesh-lab")
    parser.add_argument("--scratch", type=Path, default=Path(tempfile.gettempdir()), help="a folder on a real disk")
    parser.add_argument("--drain-s", type=int, help="how long to wait for the last messages, in place of the case's")
    parser.add_argument("--simulate", action="store_true", help="under virtual time, which measures no CPU or memory")
    parser.add_argument("--played", type=Path, nargs=2, metavar=("WORKLOAD", "RECORD"), help="use a run already made")
    parser.add_argument("--own-cores", type=int, default=0, help="set so many aside for the first office")
    parser.add_argument("--others-in", type=Path, help="for all folders but the first office's, as /dev/shm")
    parser.add_argument("--warm", action="store_true", help="measure once an earlier hour's pairs and stocks exist")
    parser.add_argument("--once", action="store_true", help="play an overload case at its --rate alone")
    parser.add_argument("--unknown-rates", action="store_true", help="leave the links' rates out of the settings")
    parser.add_argument("--key-ahead", choices=["true", "false"], help="in place of the product's default")
    parser.add_argument("--sharing", choices=["full", "short"], help="the root's choice, which is full by default")
    args, overrides = parser.parse_known_args()
    if not args.played and not args.lab.is_file():
        parser.error(f"{args.lab} is missing: run `cargo build --release`, or give --lab")
    compute, variant, options = CASES[args.case]
    if args.drain_s is not None:
        options = f"{re.sub(r'--drain-s [0-9]+', '', options)} --drain-s {args.drain_s}"
    if args.unknown_rates and "--unknown-rates" not in options:
        options += " --unknown-rates"
    if args.key_ahead:
        options += f" --key-ahead {args.key_ahead}"
    if args.sharing:
        options += f" --sharing {args.sharing}"
    verb = ["sim", f"--seed={args.seed}", "--idle-s=0"] if args.simulate else ["run"]
    arguments = variant.split() + overrides + ["--warm"] * args.warm, options.split()
    bench = Bench(
        args.lab, verb, args.seed, args.scratch.resolve(), *arguments, args.played, args.own_cores, args.others_in
    )
    figures = (one_rate if args.once else compute)(bench)
    for name, value in figures.items():
        print(f"{args.case} {label(name, args.warm)} {value:.3f}")


if __name__ == "__main__":
    main()
