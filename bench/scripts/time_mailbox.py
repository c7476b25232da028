#!/usr/bin/env python3
"""Times mail between two offices that are never on together, on 120 local relays, and checks every byte."""

import argparse
import hashlib
import http.client
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from time_commands import BATCH_BYTES, Bench, report

CASES = [(1, 4 << 10), (1, 8 << 20), (10_000, 4 << 10), (100, 2 << 20)]
RUNS = 3
PATIENCE_S = 600


def wait_until(is_done: Callable[[], object]) -> None:
    give_up_at = time.monotonic() + PATIENCE_S
    while not is_done():
        if time.monotonic() > give_up_at:
            raise SystemExit("gave up waiting")
        time.sleep(0.01)


class Office:
    def __init__(self, binary: Path, listed: dict[str, Any]) -> None:
        self.binary, self.listed = binary, listed

    def ask(self, method: str, path: str, body: bytes | None = None) -> bytes:
        token, content_type = self.listed["token"], "multipart/form-data; boundary=b"
        connection = http.client.HTTPConnection(self.listed["api"].removeprefix("http://"))
        connection.request(method, path, body, {"Authorization": f"Bearer {token}", "Content-Type": content_type})
        return connection.getresponse().read()

    def get(self, path: str) -> dict[str, Any]:
        answer: dict[str, Any] = json.loads(self.ask("GET", path))
        return answer

    def count(self, what: str) -> int:
        return int(self.get("/v1/status")["store"][what])

    def answers(self) -> bool:
        try:
            self.ask("GET", "/healthz")
        except ConnectionError:
            return False
        return True

    @contextmanager
    def running(self) -> Iterator[None]:
        command = [str(self.binary), "office", "--dir", str(self.listed["dir"])]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                wait_until(self.answers)
                yield
            finally:
                process.terminate()

    def name_mailbox(self, mailbox: "Office") -> None:
        os.kill(self.listed["pid"], signal.SIGTERM)
        settings = Path(self.listed["dir"], "settings.toml")
        settings.write_text(f'mailbox = "{mailbox.listed["name"]}"\n{settings.read_text()}')
        wait_until(lambda: not self.answers())
        with self.running():
            wait_until(lambda: self.get("/v1/status")["mailbox"]["problem"] is None)

    def send(self, to: "Office", count: int, size: int) -> dict[str, bytes]:
        """Returns each id with its body's hash, in order."""
        head = f'--b\r\nContent-Disposition: form-data; name="{to.listed["name"]}"\r\n\r\n'.encode()
        step, sent = BATCH_BYTES // size, {}
        for done in range(0, count, step):
            bodies = [os.urandom(size) for _ in range(min(step, count - done))]
            answer = self.ask("POST", "/v1/batch", b"".join(head + body + b"\r\n" for body in bodies) + b"--b--\r\n")
            for message, body in zip(json.loads(answer)["messages"], bodies, strict=True):
                sent[message["id"]] = hashlib.sha256(body).digest()
        return sent

    def collect(self, sent: dict[str, bytes]) -> None:
        if [message["id"] for message in self.get(f"/v1/inbox?limit={len(sent) + 1}")["messages"]] != list(sent):
            raise SystemExit("the inbox is not what was sent, in order")
        for name, digest in sent.items():
            if hashlib.sha256(self.ask("GET", f"/v1/inbox/{name}")).digest() != digest:
                raise SystemExit(f"{name} has other bytes than were sent")
            self.ask("DELETE", f"/v1/inbox/{name}")


def one_day(sender: Office, recipient: Office, count: int, size: int) -> list[float]:
    """The seconds from each office's start until the mail is held, in the inbox, and known to be collected."""
    seconds, started = [], time.perf_counter()
    with sender.running():
        sent = sender.send(recipient, count, size)
        last = f"/v1/messages/{next(reversed(sent))}"
        wait_until(lambda: sender.get(last)["state"] == "held")
        seconds.append(time.perf_counter() - started)
    started = time.perf_counter()
    with recipient.running():
        wait_until(lambda: recipient.count("inbox_messages") == count)
        seconds.append(time.perf_counter() - started)
        recipient.collect(sent)
        # A receipt waits for the mailbox to fall quiet.
        time.sleep(5)
    started = time.perf_counter()
    with sender.running():
        wait_until(lambda: sender.get(last)["state"] == "collected")
        seconds.append(time.perf_counter() - started)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="a release build of splitmesh")
    binary = parser.parse_args().binary.resolve()
    with tempfile.TemporaryDirectory() as scratch, Bench(binary, Path(scratch)).network("net"):
        listed = json.loads(Path(scratch, "net", "nodes.json").read_text())["offices"]
        sender, recipient, mailbox = (Office(binary, office) for office in listed)
        for office in (sender, recipient):
            office.name_mailbox(mailbox)
        for count, size in CASES:
            runs = [one_day(sender, recipient, count, size) for _ in range(RUNS)]
            for step, seconds in zip(("held", "fetched", "receipt"), zip(*runs, strict=True), strict=True):
                report(f"{step}, {count} of {size} bytes", list(seconds))
    print(f"load average: {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    main()
