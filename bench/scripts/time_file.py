#!/usr/bin/env python3
"""Times a large file from its first byte at the sender to its last at the recipient's reader, beside a synced copy."""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from time_commands import Bench

Node = dict[str, Any]


def curl(office: Node, path: str, *options: str | Path) -> bytes:
    command = ["curl", "-sSf", "--noproxy", "*", "-H", f"Authorization: Bearer {office['token']}", office["api"] + path]
    return subprocess.run([*command, *options], stdout=subprocess.PIPE, check=True).stdout


def cpu_s(nodes: list[Node]) -> float:
    fields = (Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split() for node in nodes)
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def memory_mb(node: Node, field: str) -> int:
    return int(Path(f"/proc/{node['pid']}/status").read_text().partition(f"{field}:")[2].split()[0]) >> 10


@contextmanager
def stage(name: str, parts: dict[str, list[Node]]) -> Iterator[None]:
    began, before = time.perf_counter(), {part: cpu_s(nodes) for part, nodes in parts.items()}
    yield
    took = time.perf_counter() - began
    used = ", ".join(f"{part} {cpu_s(nodes) - before[part]:.2f}" for part, nodes in parts.items())
    print(f"{name:12} {took:6.2f} s" + (f"   CPU: {used}" if used else ""), flush=True)


def send_and_read(nodes: Node, file: Path, out: Path) -> None:
    sender, recipient = nodes["offices"][:2]
    parts = {"sender": [sender], "relays": nodes["relays"], "recipient": [recipient]}
    at_rest = [memory_mb(node, "VmRSS") for node in (sender, recipient)]
    with stage("in all", parts):
        with stage("accepted", parts):
            id = json.loads(curl(sender, "/v1/messages?to=office-2", "-X", "POST", "-T", file))["id"]
        with stage("readable", parts):
            curl(recipient, "/v1/inbox?wait_s=300")
        with stage("read", parts):
            curl(recipient, f"/v1/inbox/{id}", "-o", os.devnull)
    curl(recipient, f"/v1/inbox/{id}", "-o", out)
    subprocess.run(["cmp", file, out], check=True)
    peaks = [memory_mb(node, "VmHWM") for node in (sender, recipient)]
    print(f"memory of sender and recipient: {at_rest} MB before, and {peaks} at most")
    out.unlink()
    with stage("erased", parts):
        curl(recipient, "/v1/collect", "-d", json.dumps({"ids": [id]}))
        while json.loads(curl(sender, f"/v1/messages/{id}"))["state"] != "collected":
            time.sleep(0.05)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/splitmesh"))
    parser.add_argument("--mib", type=int, default=1024, help="five times that must be free; default: %(default)s")
    parser.add_argument("--runs", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--dir", help="for the file and the offices' folders; default: that for temporary files")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        file, out = Path(scratch, "file"), Path(scratch, "out")
        with file.open("wb") as source:
            source.writelines(os.urandom(1 << 20) for _ in range(args.mib))
            os.fsync(source.fileno())
        with stage("synced copy", {}), shutil.copyfile(file, out).open("rb") as copy:
            os.fsync(copy.fileno())
        out.unlink()
        with Bench(args.binary.resolve(), Path(scratch)).network("net"):
            for _ in range(args.runs):
                time.sleep(3)
                send_and_read(json.loads(Path(scratch, "net/nodes.json").read_text()), file, out)


if __name__ == "__main__":
    main()
