"""Watches the threads of a lab run's first office, and the machine's idle time. The main one is its state machine."""

import os
import subprocess
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

IDLE_FIELDS = slice(4, 6)  # of /proc/stat's first line: idle, and waiting for a disk


@dataclass(frozen=True)
class Sample:
    """Totals so far: seconds, and for threads nanoseconds, by name. The main thread is `machine`."""

    at: float
    idle: float
    written_mb: float
    running: Counter[str]
    waiting_for_a_core: Counter[str]


def first_office(folder: Path) -> int | None:
    """Its process id. The lab numbers the nodes' folders in `folder`, and only an office has a token."""
    numbers = [int(token.parent.name) for token in folder.glob("*/token")]
    wanted = f"--dir {folder}/{min(numbers, default='none')} "
    found = subprocess.run(["pgrep", "-f", "--", wanted], stdout=subprocess.PIPE, text=True).stdout.split()
    return int(found[0]) if found else None


def sample(pid: int, at: float) -> Sample:
    running: Counter[str] = Counter()
    waiting: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        name = "machine" if task.name == str(pid) else (task / "comm").read_text().strip()
        ran_ns, waited_ns, _ = map(int, (task / "schedstat").read_text().split())
        running[name] += ran_ns
        waiting[name] += waited_ns
    ticks = sum(map(int, Path("/proc/stat").read_text().split()[IDLE_FIELDS]))
    written_kib = int(Path("/proc/vmstat").read_text().partition("pgpgout")[2].split()[0])
    return Sample(at, ticks / os.sysconf("SC_CLK_TCK"), written_kib * 1024 / 1e6, running, waiting)


def watch(lab: subprocess.Popen[bytes], folder: Path, cores: set[int]) -> list[Sample]:
    """Waits for the lab to end. The office is moved to `cores`, if there are any."""
    pid, samples, start = None, [], time.monotonic()
    while lab.poll() is None:
        time.sleep(0.25 if pid else 2)
        with suppress(OSError):  # The run is starting or ending.
            if pid := pid or first_office(folder):
                for task in Path(f"/proc/{pid}/task").iterdir() if cores else []:
                    os.sched_setaffinity(int(task.name), cores)
                samples.append(sample(pid, time.monotonic() - start))
    return samples
