#!/usr/bin/env python3
"""Times an office's API beside slow and idle clients, with long lists, and with a large file."""

import argparse
import http.client
import json
import os
import resource
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from time_commands import Bench, report

LARGEST = bytes(8 << 20)
PATIENCE_S = 20


class Office:
    def __init__(self, node: dict[str, Any]) -> None:
        self.node = node
        host, port = node["api"].removeprefix("http://").split(":")
        self.address = (host, int(port))
        self.connection = http.client.HTTPConnection(*self.address, timeout=PATIENCE_S)

    def call(self, method: str, path: str, body: bytes | None = None) -> bytes:
        headers = {"Authorization": f"Bearer {self.node['token']}", "Content-Type": "multipart/mixed; boundary=b"}
        self.connection.request(method, path, body, headers)
        return self.connection.getresponse().read()

    def begin(self, text: str) -> socket.socket:
        """Sends the start of a request on a connection of its own."""
        client = socket.create_connection(self.address, PATIENCE_S)
        client.sendall(text.replace("TOKEN", self.node["token"]).encode())
        return client

    def timed(self, name: str, work: Callable[[], object], runs: int = 5) -> None:
        seconds = []
        for _ in range(runs):
            self.connection.close()
            started = time.perf_counter()
            try:
                work()
            except TimeoutError:
                self.connection.close()
                return print(f"{name:36} no answer in {PATIENCE_S} s")
            seconds.append(time.perf_counter() - started)
        report(name, seconds)

    def memory_mb(self) -> int:
        return int(Path(f"/proc/{self.node['pid']}/statm").read_text().split()[1]) * resource.getpagesize() >> 20


def slow_clients(sender: Office, recipient: Office) -> None:
    send = "/v1/messages?to=office-2"
    sender.timed("8 MiB up, alone", lambda: sender.call("POST", send, LARGEST))
    first = "/v1/inbox/" + json.loads(recipient.call("GET", "/v1/inbox?wait_s=10"))["messages"][0]["id"]
    recipient.timed("8 MiB down, alone", lambda: recipient.call("GET", first))
    head = "HTTP/1.1\r\nAuthorization: Bearer TOKEN\r\n"
    with sender.begin(f"POST {send} {head}Content-Length: {len(LARGEST)}\r\n\r\n") as slow:
        slow.sendall(LARGEST[:-1])
        sender.timed("8 MiB up, beside a stalled one", lambda: sender.call("POST", send, LARGEST))
    with recipient.begin(f"GET {first} {head}\r\n") as slow:
        slow.recv(1)
        recipient.timed("8 MiB down, beside a stalled one", lambda: recipient.call("GET", first))


def crowds(office: Office) -> None:
    header = b"--b\r\nTo: " + b"x" * (60 << 20) + b"\r\n\r\n\r\n--b--\r\n"
    office.timed("a part header of 60 MiB", lambda: office.call("POST", "/v1/batch", header))
    before = office.memory_mb()
    crowd = [office.begin("GET / HTTP/1.1\r\nPadding: " + "x" * 30_000) for _ in range(4096)]
    office.timed("status, beside 4,096 strangers", lambda: office.call("GET", "/v1/status"))
    print(f"{'memory before and with them':36} {before} and {office.memory_mb()} MB")
    for stranger in crowd:
        stranger.close()


def long_lists(bench: Bench, sender: Office, recipient: Office, idle: Office) -> None:
    os.kill(idle.node["pid"], 15)
    for _ in range(10):
        sender.call("POST", "/v1/batch?to=office-3", b"--b\r\nSubject: x\r\n\r\n\r\n" * 10_000 + b"--b--\r\n")
    for query in ("state=sending", "state=sending&limit=1"):
        sender.timed(f"{query}, 100,000", partial(sender.call, "GET", f"/v1/messages?{query}"))

    bench.time("recv", "--dir", bench.recipient, "--out", bench.scratch / "emptied")
    bench.fill_inbox(10_000, 4096)
    ids = [message["id"] for message in json.loads(recipient.call("GET", "/v1/inbox"))["messages"]]
    recipient.timed("10,000 of 4 KiB, one by one", lambda: [recipient.call("GET", f"/v1/inbox/{id}") for id in ids], 3)
    recipient.timed("10,000 of 4 KiB, in one request", lambda: recipient.call("GET", "/v1/inbox/bodies"), 3)
    recipient.call("POST", "/v1/collect", json.dumps({"ids": ids}).encode())


def large_file(bench: Bench, mib: int) -> None:
    with (bench.scratch / "large").open("wb") as file:
        file.truncate(mib << 20)
    send: list[str | Path] = ["send", "--dir", bench.sender, "--to", "office-2", "--wait", file.name]
    for args in send, ["recv", "--dir", bench.recipient, "--out", bench.scratch / "out"]:
        timed = ["/usr/bin/time", "-f", f"{args[0]}, {mib} MiB: %e s, in %M KB of memory", bench.binary, *args]
        subprocess.run([str(arg) for arg in timed], stdout=subprocess.DEVNULL, check=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="a release build of splitmesh")
    parser.add_argument("--file-mib", type=int, default=2048, help="the large file's size; thrice that must be free")
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as scratch:
        bench = Bench(args.binary.resolve(), Path(scratch))
        with bench.network("net"):
            sender, recipient, idle = map(Office, json.loads(Path(scratch, "net/nodes.json").read_text())["offices"])
            slow_clients(sender, recipient)
            crowds(idle)
            long_lists(bench, sender, recipient, idle)
            large_file(bench, args.file_mib)
    print(f"load average: {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    main()
