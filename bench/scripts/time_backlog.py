#!/usr/bin/env python3
"""Times each feature at offices that hold a backlog, and then other mail beside waiting readers, a search and a backup.

Compare a small --backlog with a large one: only what handles every message should differ.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from threading import Event
from typing import Any

from time_api import Office
from time_commands import Bench, report

FEW = 300


def ask(office: Office, method: str, path: str, body: bytes | None = None) -> dict[str, Any]:
    answer: dict[str, Any] = json.loads(office.call(method, f"/v1/{path}", body) or "{}")
    if "error" in answer:
        raise SystemExit(f"{method} {path}: {answer}")
    return answer


def named(entries: list[dict[str, Any]]) -> bytes:
    return json.dumps({"ids": [entry["id"] for entry in entries]}).encode()


def fill(sender: Office, to: str, channel: str, count: int, wait_s: int = 15) -> None:
    for done in range(0, count, 2000):
        parts = b"".join(b"--b\r\nSubject: x\r\n\r\n%d\r\n" % n for n in range(done, min(count, done + 2000)))
        last = ask(sender, "POST", f"batch?to={to}&channel={channel}", parts + b"--b--\r\n")["messages"][-1]
        ask(sender, "GET", f"messages/{last['id']}?wait_s={wait_s}")


def pass_one(sender: Office, recipient: Office, size: int = 4096) -> None:
    body = os.urandom(size)
    sent = ask(sender, "POST", "messages?to=office-2&channel=other", body)
    if not recipient.call("GET", "/v1/inbox/bodies?channel=other&wait_s=15").endswith(body):
        raise SystemExit("a message did not arrive as it was sent")
    ask(recipient, "POST", "collect", named([sent]))


def requests(sender: Office, recipient: Office) -> None:
    lists = ["order=newest", "state=failed", "state=delivered&order=newest", "channel=none", "to=office-2&order=newest"]
    for path in ["status", "audit/coverage", *(f"messages?limit=50&{query}" for query in lists)]:
        sender.timed(path.replace("limit=50&", ""), partial(ask, sender, "GET", path))
    for path in ("inbox?limit=50", "inbox?from=office-3", "inbox?part=1/64&limit=50", "inbox/channels", "inbox"):
        recipient.timed(path, partial(ask, recipient, "GET", path))
    sender.timed("metrics", partial(sender.call, "GET", "/metrics"))

    def claim() -> None:
        entries = ask(recipient, "POST", "inbox/claim")["messages"]
        ask(recipient, "POST", f"inbox/extend?claim={entries[0]['claim']}")
        ask(recipient, "POST", f"inbox/release?claim={entries[0]['claim']}", named(entries))

    def cancel() -> None:
        ask(sender, "DELETE", "messages/" + ask(sender, "POST", "messages?to=office-3", b"x")["id"])

    recipient.timed("claim, extend and release", claim)
    sender.timed("send and cancel", cancel)


def commands(bench: Bench, sender: Office) -> None:
    def timed(name: str, *args: str | Path) -> None:
        report(name, [bench.time(*args)])

    timed("status", "status", "--dir", bench.sender)
    timed("status --state failed", "status", "--dir", bench.sender, "--state", "failed")
    timed("token create", "token", "create", "--dir", bench.sender, "app", "--can", "send")
    timed("backup", "backup", "--dir", bench.sender, "--out", bench.scratch / "backup")
    timed("audit export", "audit", "export", "--dir", bench.sender, "--out", bench.scratch / "audit")
    fill(sender, "office-2", "pushed", FEW)
    timed(f"recv --exec, {FEW}", "recv", "--dir", bench.recipient, "--channel", "pushed", "--exec", "true")
    fill(sender, "office-2", "saved", FEW)
    timed(f"recv --out, {FEW}", "recv", "--dir", bench.recipient, "--channel", "saved", "--out", bench.scratch / "out")


def drop_folder(bench: Bench, count: int) -> None:
    out, arrived = bench.scratch / "from/out/office-2", bench.scratch / "to/in/office-1"
    out.mkdir(parents=True)
    for number in range(count):
        (out / f"{number}.csv").write_bytes(os.urandom(4096))
    started, ends = time.perf_counter(), [(bench.sender, "from"), (bench.recipient, "to")]
    serving = [
        subprocess.Popen(
            [bench.binary, "folder", "--dir", office, "--channel", "files", bench.scratch / folder],
            stderr=subprocess.DEVNULL,
        )
        for office, folder in ends
    ]
    try:
        while len(list(arrived.glob("[0-9]*.csv"))) < count:
            if any(process.poll() is not None for process in serving):
                raise SystemExit("`folder` has ended")
            time.sleep(0.1)
        report(f"folder, {count}, with its 5 s of rest", [time.perf_counter() - started])
    finally:
        for process in serving:
            process.kill()
            process.wait()


@contextmanager
def repeating(office: Office, path: str, clients: int) -> Iterator[None]:
    stop = Event()

    def repeat() -> None:
        own = Office(office.node)
        while not stop.is_set():
            ask(own, "GET", path)

    with ThreadPoolExecutor(clients) as pool:
        running = [pool.submit(repeat) for _ in range(clients)]
        try:
            yield
        finally:
            stop.set()
        for client in running:
            client.result()


def neighbours(bench: Bench, sender: Office, recipient: Office) -> None:
    def bytes_on_disk() -> int:
        return sum(file.stat().st_blocks * 512 for file in (bench.sender / "data").iterdir())

    one: Callable[[], None] = partial(pass_one, sender, recipient)
    sender.timed("a message, alone", one, 30)
    for name, office, path, clients in (
        ("20 readers with from=", recipient, "inbox?from=office-3&wait_s=1", 20),
        ("20 readers with part=", recipient, "inbox?part=1/64&wait_s=1", 20),
        ("a search by channel", sender, "messages?channel=none", 1),
    ):
        with repeating(office, path, clients):
            sender.timed(f"beside {name}", one, 30)
    with sender.begin("GET /v1/backup HTTP/1.0\r\nAuthorization: Bearer TOKEN\r\n\r\n") as backup:
        backup.recv(1)
        before = bytes_on_disk()
        for _ in range(100):
            backup.recv(65_536)
            pass_one(sender, recipient, 2 << 20)
        print(f"{'disk that 200 MiB take in a backup':36} {(bytes_on_disk() - before) >> 20:9} MiB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="a release build of splitmesh")
    parser.add_argument("--backlog", type=int, default=50_000, help="messages uncollected, and as many unsent")
    parser.add_argument("--files", type=int, default=2000, help="for the drop folder")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        bench = Bench(args.binary.resolve(), Path(scratch))
        with bench.network("net"):
            sender, recipient, away = map(Office, json.loads(Path(scratch, "net/nodes.json").read_text())["offices"])
            os.kill(away.node["pid"], 15)
            fill(sender, "office-2", "default", args.backlog)
            fill(sender, "office-3", "default", args.backlog, wait_s=0)
            requests(sender, recipient)
            commands(bench, sender)
            drop_folder(bench, args.files)
            neighbours(bench, sender, recipient)
    print(f"load average: {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    main()
