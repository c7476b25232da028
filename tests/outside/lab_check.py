#!/usr/bin/env python3
"""Stock, files, an overloaded hub and members in zones, in the lab, while nodes fail. Exits 1 on a breach.

Beyond the lab's own check, all mail must be read, and the run must show that it reached what it is for.
"""

import argparse
import csv
import json
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from clients import MAX_BODY

ROOT = Path(__file__).resolve().parents[2]
OFFICES = "name,region,up_mbit_s,down_mbit_s,delay_ms,blocked_operators,members,zones,zone_delay_ms"
UNDO = {"kill": "start", "pause": "resume", "cut": "heal"}
STREAMS = [("", "")] * 6 + [("payroll", "bulk"), ("payroll", ""), ("", "urgent")]
LATE_MS = 2000  # How late a fault may come.
Table = list[dict[str, str]]


@dataclass
class Case:
    random: Random
    offices: list[str] = field(default_factory=list)
    traffic: list[str] = field(default_factory=list)
    faults: list[str] = field(default_factory=list)
    options: list[str] = field(default_factory=list)
    least: dict[str, int] = field(default_factory=dict)

    def office(self, name: str, up: int, down: int, delay_ms: int, members: str = ",,") -> str:
        region = "europe" if name == "hq" else self.random.choice(["europe", "west-africa", "latam"])
        self.offices.append(f"{name},{region},{up},{down},{delay_ms},,{members}")
        return name

    def send(self, at_s: float, sender: str, to: str, size: int) -> None:
        self.traffic.append(f"{at_s * 1000:.0f},{sender},{to},{size},{','.join(self.random.choice(STREAMS))}")

    def strike(self, at_s: float, action: str, target: str, for_s: float = 0) -> None:
        self.faults.append(f"{at_s * 1000:.0f},{action},{target},")
        if for_s:
            self.strike(at_s + for_s, UNDO[action], target)

    def outage(self, at_s: float, action: str, operators: int, for_s: float) -> None:
        for operator in self.random.sample(range(12), operators):
            self.strike(at_s, action, f"op-{operator:02}", for_s)

    def regular_mail(self, sender: str, to: str, seconds: int) -> None:
        at_s = 0.0
        while (at_s := at_s + self.random.uniform(0.8, 2.8)) < seconds:
            self.send(at_s, sender, to, self.random.choice([1, 4096, 4096, 30_000, 200_000, 600_000]))

    def crowd(self, senders: int, a_second: int, since_s: int, until_s: int) -> None:
        names = [self.office(f"crowd-{number}", 50, 50, 5) for number in range(senders)]
        for _ in range(a_second * (until_s - since_s)):
            pair = [self.random.choice(names), "hq"]
            sender, to = pair if self.random.random() < 0.97 else reversed(pair)
            size = self.random.choices([4096, 30_000, 400_000], [80, 18, 2])[0]
            self.send(self.random.uniform(since_s, until_s), sender, to, size)


def stock(case: Case) -> None:
    names = [case.office("hq", 1000, 1000, 1)] + [case.office(f"thin-{number}", 15, 40, 20) for number in range(8)]
    for number, name in enumerate(names[1:]):
        case.regular_mail(name, names[number] if number % 2 else "hq", 100)
    case.outage(20, "kill", 2, 6)
    case.outage(45, "pause", 4, 8)
    case.outage(75, "kill", 6, 20)
    case.strike(33, "kill", "hq", 1)
    for name in names[1:]:
        for at_s in (15, 60):
            case.strike(at_s + case.random.uniform(0, 10), case.random.choice(list(UNDO)), name, 2)
    for name in names[1:4:2] + names[6:7]:
        case.strike(35, "snapshot", name)
        case.strike(41, "restore", name)
    case.strike(56, "wipe", "thin-6")
    case.least = {"spent stock": 20, "spent stock in the second half": 5}


def restart(case: Case, a_second: int = 1500) -> None:
    case.office("hq", 1000, 1000, 1)  # At that rate the lab gives it `threads = 4`.
    case.crowd(60, a_second, 0, 30)
    case.strike(8, "pause", "hq", 2)
    case.outage(12, "kill", 4, 25)
    case.strike(20, "kill", "hq", 1)
    for number in range(20):
        case.strike(case.random.uniform(3, 35), case.random.choice(list(UNDO)), f"crowd-{number}", 2)
    case.options = ["--one-core", "hq"]


def overload(case: Case) -> None:
    restart(case, 4000)
    case.options += ["--observe", "5"]
    case.least = {"unread before the first fault": 3000}


def zones(case: Case) -> None:
    case.office("hq", 1000, 1000, 1, "6,3,10")
    case.crowd(16, 200, 0, 80)
    for number in range(4):
        case.regular_mail(case.office(f"thin-{number}", 15, 40, 20), "hq", 80)
    case.strike(12, "cut", "hq@1", 8)
    case.outage(22, "kill", 5, 20)
    case.strike(32, "pause", "hq#3", 0.7)  # About as long as the others wait for it.
    case.strike(42, "kill", "hq@2", 5)
    case.strike(60, "cut", "hq#1", 0.7)
    case.strike(74, "wipe", "hq#5")
    case.strike(74, "wipe", "hq#6")
    case.least = {"spent stock": 1}


def together(case: Case) -> None:
    """Files, stock and a crowd meet at a hub in zones, while operators and zones fail."""
    case.office("hq", 1000, 1000, 1, "6,3,10")
    case.crowd(30, 4000, 30, 36)
    thin = [case.office(f"thin-{number}", 15, 40, 20) for number in range(8)]
    for number, name in enumerate(thin):
        case.regular_mail(name, thin[number - 1] if number % 2 else "hq", 70)
        case.strike(case.random.uniform(35, 60), case.random.choice(list(UNDO)), name, 2)
    depots = [case.office(f"depot-{number}", 100, 100, 5) for number in range(2)]
    for at_s in range(2, 66, 4):
        sender, to = case.random.sample([*depots, "hq"], 2)
        case.send(at_s, sender, to, case.random.randint(MAX_BODY + 1, 3 * MAX_BODY))
    for name in depots:
        case.strike(case.random.uniform(35, 60), "kill", name, 1)
    case.outage(15, "pause", 4, 10)
    case.strike(18.5, "cut", "hq@1", 8)
    case.strike(35, "kill", "hq@2", 8)
    case.outage(38.5, "kill", 6, 15)
    case.strike(67, "wipe", "hq#5")
    case.strike(67, "wipe", "hq#6")
    case.options = ["--one-core", "hq"]
    case.least = {
        "spent stock": 20,
        "rescues": 5,
        "files read": 16,
        "files under way at a fault": 3,
        "read with a zone out": 100,
        "most unread at a fault": 3000,
    }


def table(path: Path) -> Table:
    return list(csv.DictReader(path.read_text().splitlines())) if path.exists() else []


def write_workload(case: Case, folder: Path, seed: int) -> None:
    """The mission gives the regions, the relays and six jammers."""
    sizes = ["--offices", "8", "--relays", "120", "--seconds", "10", "--churn", "0"]
    subprocess.run([ROOT / "workloads/mission.py", folder, "--seed", str(seed), *sizes], check=True)
    head, *jammers = (folder / "faults.csv").read_text().splitlines()
    timed = {"faults": (head, jammers + case.faults), "traffic": ("at_ms,from,to,bytes,channel,priority", case.traffic)}
    for name, (head, rows) in timed.items():
        rows.sort(key=lambda row: int(row.split(",")[0]))
        (folder / f"{name}.csv").write_text("\n".join([head, *rows, ""]))
    (folder / "offices.csv").write_text("\n".join([OFFICES, *case.offices, ""]))


def shortfalls(case: Case, workload: Path, record: Path) -> Iterator[str]:
    traffic, sent = table(workload / "traffic.csv"), table(record / "sent.csv")
    faults = [it for it in table(workload / "faults.csv") if float(it["at_ms"]) > 0]
    received = table(record / "received.csv")
    read_at = {it["id"]: float(it["at_ms"]) for it in reversed(received)}
    accepted_at = {it["id"]: float(it["accepted_ms"]) for it in sent if it["accepted_ms"]}
    spenders = {it["id"] for it in table(record / "spent.csv")}
    first_fault, half = float(faults[0]["at_ms"]), float(traffic[-1]["at_ms"]) / 2
    files = {it["id"] for it in sent if int(traffic[int(it["row"])]["bytes"]) > MAX_BODY}
    struck = {float(it["at_ms"]) for it in faults if it["action"] not in UNDO.values()}
    unread = {at: {id for id, since in accepted_at.items() if since < at < read_at.get(id, 0)} for at in struck}
    at_hub = [float(it["at_ms"]) for it in received if it["office"] == "hq"]
    of_zones = [float(it["at_ms"]) for it in faults if "@" in it["target"]]
    zones_out = list(zip(of_zones[::2], of_zones[1::2], strict=True))
    reached = {
        "spent stock": len(spenders),
        "spent stock in the second half": sum(accepted_at.get(id, 0) > half for id in spenders),
        "rescues": len(table(record / "rescues.csv")),
        "unread before the first fault": len(unread[first_fault]),
        "most unread at a fault": max(map(len, unread.values())),
        "files read": len(files & read_at.keys()),
        "files under way at a fault": len(files & set().union(*unread.values())),
        "read with a zone out": sum(since + LATE_MS < at < until for at in at_hub for since, until in zones_out),
    }
    print(f"reached: {reached}; ends: {dict(Counter(it['state'] for it in sent))}")
    yield from (f"too little was tried: {it} is {reached[it]}" for it in case.least if reached[it] < case.least[it])
    yield from (f"died by itself: {it}" for it in json.loads((record / "run.json").read_text())["crashes"])
    # The lab judges what a lost disk excuses.
    lost_at = {it["target"]: float(it["at_ms"]) + LATE_MS for it in faults if it["action"] in ("wipe", "restore")}
    for send in (it for it in sent if it["id"] not in read_at):
        due = traffic[int(send["row"])]
        is_before_loss = any(float(due["at_ms"]) < lost_at.get(due[end], 0) for end in ("from", "to"))
        if not (is_before_loss and send["state"] in ("unknown", "failed", "delivered")):
            yield f"never read: {due} {send}"


def main() -> int:
    cases = {it.__name__: it for it in (stock, restart, overload, zones, together)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    parser.add_argument("out", type=Path, help="the folder for the workload and the record")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--lab", type=Path, default=ROOT / "target/release/splitmesh-lab")
    arguments = parser.parse_args()
    case, workload, record = Case(Random(arguments.seed)), arguments.out / "workload", arguments.out / "record"
    cases[arguments.case](case)
    write_workload(case, workload, arguments.seed)
    status = subprocess.run([arguments.lab, "run", workload, "--out", record, *case.options]).returncode
    found = [f"the lab exited {status}"] if status else list(shortfalls(case, workload, record))
    print(*found[:10], f"FAILED: {len(found)} finds" if found else "passed", sep="\n")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
