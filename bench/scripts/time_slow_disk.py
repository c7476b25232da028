#!/usr/bin/env python3
"""Times a lone note, and a stream of them from one sender, at offices whose syncs are slow. It needs a C compiler."""

import argparse
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from time_api import Office
from time_commands import Bench, report
from time_workers import split

SLOW_SYNCS = """#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slow(long call, int file) { usleep(atoi(getenv("SYNC_MS")) * 1000); return syscall(call, file); }
int fsync(int file) { return slow(SYS_fsync, file); }
int fdatasync(int file) { return slow(SYS_fdatasync, file); }
"""
LONE_NOTES = 11
BATCH = 1000


def note(number: int) -> bytes:
    return b"%09d " % number * 400


def send(office: Office, numbers: range) -> None:
    parts = b"".join(b"--b\r\n\r\n" + note(number) + b"\r\n" for number in numbers)
    answer = office.call("POST", "/v1/batch?to=office-2", parts + b"--b--\r\n")
    if len(json.loads(answer).get("messages", [])) != len(numbers):
        raise SystemExit(f"a batch was refused: {answer!r}")


def take(office: Office, numbers: range) -> None:
    while numbers:
        mail = split(office.call("GET", f"/v1/inbox/bodies?limit={BATCH}&wait_s=10"))
        if not mail or [body for _, body in mail] != [note(number) for number in numbers[: len(mail)]]:
            raise SystemExit(f"the notes from {numbers.start} on are missing, altered or out of order")
        office.call("POST", "/v1/collect", json.dumps({"ids": [id for id, _ in mail]}).encode())
        numbers = numbers[len(mail) :]


@contextmanager
def slow_offices(bench: Bench, sync_ms: int) -> Iterator[list[Office]]:
    library = bench.scratch / "slow.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=SLOW_SYNCS, text=True, check=True)
    environment = os.environ | {"LD_PRELOAD": str(library), "SYNC_MS": str(sync_ms)}
    with bench.network("net"), ExitStack() as running:
        nodes = json.loads((bench.scratch / "net/nodes.json").read_text())["offices"][:2]
        for node in nodes:
            status = [str(bench.binary), "status", "--dir", node["dir"], "--json"]
            os.kill(node["pid"], signal.SIGTERM)
            while Path(f"/proc/{node['pid']}/fd/0").exists():
                time.sleep(0.1)
            command = [str(bench.binary), "office", "--dir", node["dir"]]
            process = running.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL, env=environment))
            running.callback(process.terminate)
            while not json.loads(subprocess.run(status, capture_output=True, check=False).stdout or "{}").get(
                "can_send"
            ):
                time.sleep(0.2)
        yield [Office(node) for node in nodes]


def lone_notes(sender: Office, recipient: Office, sync_ms: int) -> None:
    accepted, readable = [], []
    for number in range(1 + LONE_NOTES):
        time.sleep(sync_ms / 50)
        began = time.perf_counter()
        send(sender, range(number, number + 1))
        accepted.append(time.perf_counter() - began)
        recipient.call("GET", "/v1/inbox?wait_s=10")
        readable.append(time.perf_counter() - began)
        take(recipient, range(number, number + 1))
    # The first makes the two offices known to each other.
    report("a lone note is accepted", accepted[1:])
    report("and is readable", readable[1:])
    if sync_ms:
        print(f"which is {1000 * statistics.median(readable[1:]) / sync_ms:.1f} syncs")


def stream(sender: Office, recipient: Office, count: int) -> None:
    began = time.perf_counter()
    with ThreadPoolExecutor(1) as pool:
        batches = [pool.submit(send, sender, range(count)[at : at + BATCH]) for at in range(0, count, BATCH)]
        take(recipient, range(count))
        for batch in batches:
            batch.result()
    print(f"{count / (time.perf_counter() - began):.0f} notes a second are read and collected")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/splitmesh"))
    parser.add_argument("--sync-ms", type=int, default=50, help="added to each sync; default: %(default)s")
    parser.add_argument("--notes", type=int, default=30_000, help="of 4,000 bytes; default: %(default)s")
    args = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as scratch,
        slow_offices(Bench(args.binary.resolve(), Path(scratch)), args.sync_ms) as (sender, recipient),
    ):
        lone_notes(sender, recipient, args.sync_ms)
        stream(sender, recipient, args.notes)


if __name__ == "__main__":
    main()
