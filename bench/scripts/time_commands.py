#!/usr/bin/env python3
"""Times the splitmesh commands on a local network of 3 offices and 120 relays."""

import argparse
import http.client
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests"))
from harness import local_network

REPEATS = 15
BATCH_BYTES = 8 << 20


def report(name: str, seconds: list[float]) -> None:
    low, middle, high = (1000 * pick(seconds) for pick in (min, statistics.median, max))
    print(f"{name:36} {middle:9.1f} ms   ({low:.1f} to {high:.1f}, {len(seconds)} runs)", flush=True)


class Bench:
    def __init__(self, binary: Path, scratch: Path) -> None:
        self.binary = binary
        self.scratch = scratch
        self.sender = scratch / "net" / "office-1"
        self.recipient = scratch / "net" / "office-2"

    def time(self, *args: str | Path) -> float:
        started = time.perf_counter()
        subprocess.run([self.binary, *args], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True)
        return time.perf_counter() - started

    @contextmanager
    def network(self, name: str) -> Iterator[float]:
        """Runs `up`, and yields how long it took to be ready."""
        started = time.perf_counter()
        with local_network(self.binary, self.scratch / name):
            yield time.perf_counter() - started

    def ask_sender(self, method: str, path: str, body: bytes | None = None) -> dict[str, Any]:
        office = json.loads((self.scratch / "net" / "nodes.json").read_text())["offices"][0]
        headers = {"Authorization": f"Bearer {office['token']}", "Content-Type": "multipart/form-data; boundary=b"}
        connection = http.client.HTTPConnection(office["api"].removeprefix("http://"))
        connection.request(method, path, body, headers)
        answer: dict[str, Any] = json.load(connection.getresponse())
        return answer

    def fill_inbox(self, count: int, size: int) -> None:
        part = b'--b\r\nContent-Disposition: form-data; name="office-2"\r\n\r\n' + bytes(size) + b"\r\n"
        step = BATCH_BYTES // size
        for done in range(0, count, step):
            accepted = self.ask_sender("POST", "/v1/batch", part * min(step, count - done) + b"--b--\r\n")
            self.ask_sender("GET", f"/v1/messages/{accepted['messages'][-1]['id']}?wait_s=600")

    def start_up(self) -> None:
        for label in ("up, a new network", "up, an existing one"):
            seconds = []
            for run in range(5):
                with self.network(f"start-{run}") as ready_s:
                    seconds.append(ready_s)
            report(label, seconds)

    def single_messages(self, size: int) -> None:
        message = self.scratch / "message"
        message.write_bytes(os.urandom(size))
        send = ("send", "--dir", self.sender, "--to", "office-2", message)
        accepted, delivered, read = [], [], []
        for _ in range(REPEATS):
            delivered.append(self.time(*send, "--wait"))
            read.append(self.time("recv", "--dir", self.recipient))
            accepted.append(self.time(*send))
            self.time("recv", "--dir", self.recipient, "--wait")
        for label, seconds in (("send", accepted), ("send --wait", delivered), ("recv to a pipe", read)):
            report(f"{label}, {size} bytes", seconds)

    def full_inbox(self, count: int, size: int) -> None:
        listed, saved = [], []
        for _ in range(3):
            self.fill_inbox(count, size)
            listed.append(self.time("recv", "--dir", self.recipient, "--peek"))
            with tempfile.TemporaryDirectory(dir=self.scratch) as out:
                saved.append(self.time("recv", "--dir", self.recipient, "--out", out))
                if len(os.listdir(out)) != count:
                    raise SystemExit(f"recv did not save all {count} messages")
        report(f"recv --peek, {count} of {size} bytes", listed)
        report(f"recv --out, {count} of {size} bytes", saved)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="a release build of splitmesh")
    parser.add_argument("--inbox", type=int, default=10_000, help="how many small messages fill the inbox")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        bench = Bench(args.binary.resolve(), Path(scratch))
        bench.start_up()
        with bench.network("net"):
            report("status", [bench.time("status", "--dir", bench.sender) for _ in range(REPEATS)])
            for size in (4 << 10, 2 << 20, 8 << 20):
                bench.single_messages(size)
            bench.full_inbox(args.inbox, 4 << 10)
            bench.full_inbox(100, 2 << 20)
    print(f"load average: {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    main()
