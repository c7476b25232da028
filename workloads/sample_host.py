#!/usr/bin/env python3
"""Sample one host of a run on many machines, so that a miss can be explained afterwards.

Prints one line of JSON every second, with the kernel's counters. Every fifth also has each kind of thread's time, and
the counters of this host's offices. All count from their own start, and `at` is seconds from the run's time 0.
A member's metrics are taken every second.
"""

import argparse
import json
import time
import tomllib
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any

PROC = Path("/proc")
SLOW_EVERY = 5
STATUS = ("name", "can_send", "links_up", "undelivered", "memory_bytes", "counters", "store", "group", "warnings")
METRICS = (
    "rate_",
    "work_",
    "log_",
    "busy_",
    "member_lag",
    "member_leader",
    "member_slow",
    "commit_seconds_",
    "received_",
)
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
Sample = dict[str, Any]


def machine() -> Sample:
    def rows(name: str) -> list[list[str]]:
        return [line.replace(":", " ").split() for line in (PROC / name).read_text().splitlines()]

    ticks = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
    names, values = (row[1:] for row in rows("net/snmp") if row[0] == "Tcp")
    return {
        "ticks": dict(zip(ticks, map(int, rows("stat")[0][1:]), strict=False)),
        "tcp": dict(zip(names, map(int, values), strict=True)),
        # Bytes, packets and drops in, and the same out.
        "net": {row[0]: [int(row[i]) for i in (1, 2, 4, 9, 10, 12)] for row in rows("net/dev")[2:]},
        # Writes, their sectors and ms, the ms for which it was busy, and flushes and their ms.
        "disks": {row[2]: [int(row[i]) for i in (7, 9, 10, 12, 18, 19)] for row in rows("diskstats") if row[7] != "0"},
        "available_kb": next(int(row[1]) for row in rows("meminfo") if row[0] == "MemAvailable"),
    }


def threads() -> dict[str, list[int]]:
    """The ms that threads of each name have run, and have waited for a core."""
    times: dict[str, list[int]] = defaultdict(lambda: [0, 0])
    for task in PROC.glob("[0-9]*/task/*"):
        with suppress(OSError):
            name = (task / "comm").read_text().strip().rstrip("0123456789-").partition("/")[0]
            for place, ns in enumerate((task / "schedstat").read_text().split()[:2]):
                times[name][place] += int(ns) // 1_000_000
    return {name: both for name, both in times.items() if both[0] >= 100}


def get(folder: Path, path: str) -> str:
    address = tomllib.loads((folder / "settings.toml").read_text()).get("api")
    headers = {"Authorization": f"Bearer {(folder / 'token').read_text().strip()}"}
    request = urllib.request.Request(f"http://{address}{path}", headers=headers)
    with OPENER.open(request, timeout=3) as answer:
        return str(answer.read().decode())


def office(folder: Path) -> Sample:
    """Its status, without what grows with the network. Empty if it does not answer."""
    with suppress(OSError, HTTPException):
        status = json.loads(get(folder, "/v1/status"))
        return {name: status.get(name) for name in STATUS}
    return {}


def metrics(folder: Path) -> dict[str, float]:
    """Those that say what holds mail up. Empty if it does not answer."""
    with suppress(OSError, HTTPException):
        lines = (line.removeprefix("splitmesh_") for line in get(folder, "/metrics").splitlines())
        return {line.rpartition(" ")[0]: float(line.rpartition(" ")[2]) for line in lines if line.startswith(METRICS)}
    return {}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="the lab's --data")
    parser.add_argument("--start-at", type=float, required=True, help="the lab's --start-at")
    parser.add_argument("--seconds", type=int, required=True, help="how long after time 0 to go on")
    args = parser.parse_args()

    def write(sample: Sample) -> None:
        print(json.dumps({"at": round(time.time() - args.start_at, 2)} | sample) + "\n", end="", flush=True)

    def slowly() -> None:
        write({"threads": threads()})
        folders = [path.parent for path in args.data.glob("lab-nodes*/*/token")]
        write({"offices": {folder.name: office(folder) for folder in folders}})

    def members() -> None:
        for path in args.data.glob("lab-nodes*/*/member.toml"):
            write({"metrics": metrics(path.parent)})

    with ThreadPoolExecutor(2) as pool:
        slow = quick = None
        for second in range(-SLOW_EVERY, args.seconds + 1):
            time.sleep(max(0, args.start_at + second - time.time()))
            write(machine())
            if quick is None or quick.done():
                quick = pool.submit(members)
            if second % SLOW_EVERY == 0 and (slow is None or slow.done()):
                slow = pool.submit(slowly)


if __name__ == "__main__":
    main()
