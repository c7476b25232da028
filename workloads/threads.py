"""Watches the first office of a lab run, whose main thread is its state machine."""

import subprocess
import time
from contextlib import suppress
from pathlib import Path


def first_office(record: Path) -> int | None:
    """Its process id. The lab numbers its nodes' folders, and only an office has a token."""
    numbers = [int(token.parent.name) for token in record.glob("lab-nodes.tmp/*/token")]
    wanted = f"--dir {record}/lab-nodes.tmp/{min(numbers, default='none')} "
    found = subprocess.run(["pgrep", "-f", "--", wanted], stdout=subprocess.PIPE, text=True).stdout.split()
    return int(found[0]) if found else None


def machine_seconds(lab: subprocess.Popen[bytes], record: Path) -> float:
    """Waits for the lab to end, and returns the CPU time of that thread, its start included."""
    pid, seconds = None, 0.0
    while lab.poll() is None:
        time.sleep(0.25 if pid else 2)
        with suppress(OSError):  # The run is starting or ending.
            pid = pid or first_office(record)
            seconds = int(Path(f"/proc/{pid}/task/{pid}/schedstat").read_text().split()[0]) / 1e9
    return seconds
