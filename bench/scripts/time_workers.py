#!/usr/bin/env python3
"""Times workers that empty an inbox of mail from many senders, and checks that each is handled once, in order.

Build first: cargo build --release --bin splitmesh --example fill_inbox -p splitmesh -p splitmesh-office
"""

import argparse
import io
import json
import multiprocessing
import os
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from time_api import Office
from time_commands import Bench

Node = dict[str, Any]
# When a message was handled, and the start of its body: sender, channel and place.
Handled = tuple[float, tuple[bytes, bytes], int]


def handle(body: bytes) -> Handled:
    sender, channel, place, _ = body.split(b" ", 3)
    return time.monotonic(), (sender, channel), int(place)


def read_claim(office: Office, _: str) -> list[tuple[str, bytes]]:
    entries = json.loads(office.call("POST", "/v1/inbox/claim?wait_s=2"))["messages"]
    return [(entry["id"], office.call("GET", f"/v1/inbox/{entry['id']}")) for entry in entries]


def split(bodies: bytes) -> list[tuple[str, bytes]]:
    answer = io.BytesIO(bodies)
    return [(entry["id"], answer.read(entry["bytes"])) for entry in map(json.loads, answer)]


def read_whole_claim(office: Office, _: str) -> list[tuple[str, bytes]]:
    ids = [entry["id"] for entry in json.loads(office.call("POST", "/v1/inbox/claim?wait_s=2"))["messages"]]
    return split(office.call("POST", "/v1/inbox/bodies", json.dumps({"ids": ids}).encode()))


def read_part(office: Office, part: str) -> list[tuple[str, bytes]]:
    return split(office.call("GET", f"/v1/inbox/bodies?part={part}&limit=1000"))


def work(node: Node, way: str, part: str, end: float) -> list[Handled]:
    office, handled = Office(node), []
    read = {"parts": read_part, "whole-claims": read_whole_claim}.get(way, read_claim)
    while time.monotonic() < end and (messages := read(office, part)):
        handled += [handle(body) for _, body in messages]
        if way == "singly":
            for message_id, _ in messages:
                office.call("DELETE", f"/v1/inbox/{message_id}")
        else:
            office.call("POST", "/v1/collect", json.dumps({"ids": [id for id, _ in messages]}).encode())
    return handled


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def wait_until_whole(binary: Path, folder: str, members: int) -> None:
    """Until the office answers, and its members all serve and have made their copies."""
    while True:
        ran = subprocess.run([binary, "status", "--dir", folder, "--json"], capture_output=True, check=False)
        if ran.returncode == 0:
            group = json.loads(ran.stdout)["group"] or {"members": [{"serving": True}], "failures_to_spare": 1}
            if sum(member["serving"] for member in group["members"]) == members and group["failures_to_spare"]:
                return
        time.sleep(0.2)


@contextmanager
def filled_office(bench: Bench, args: argparse.Namespace) -> Iterator[list[Node]]:
    """Yields its members."""
    with bench.network("net"), ExitStack() as running:

        def start(folder: str) -> None:
            process = subprocess.Popen([bench.binary, "office", "--dir", folder], stderr=subprocess.DEVNULL)
            running.enter_context(process)
            running.callback(process.terminate)

        nodes = [json.loads((bench.scratch / "net/nodes.json").read_text())["offices"][0]]
        folder = nodes[0]["dir"]
        os.kill(nodes[0]["pid"], signal.SIGTERM)
        sizes = map(str, (args.messages, args.senders, args.channels, args.bytes))
        subprocess.run([bench.binary.parent / "examples/fill_inbox", folder, *sizes], check=True)
        start(folder)
        wait_until_whole(bench.binary, folder, 1)
        for number in range(2, args.members + 1):
            out, api = str(bench.scratch / f"member-{number}"), free_address()
            own = ["--own-address", free_address()] if number == 2 else []
            bench.time("member", "add", "--dir", folder, "--address", free_address(), *own, "--out", out, "--api", api)
            start(out)
            nodes.append(nodes[0] | {"api": f"http://{api}"})
        wait_until_whole(bench.binary, folder, args.members)
        yield nodes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path, help="a release build of splitmesh")
    parser.add_argument("--way", choices=["claims", "whole-claims", "singly", "parts", "recv"], default="claims")
    defaults = {"messages": 90_000, "senders": 3000, "channels": 1, "bytes": 4096, "workers": 32, "members": 1}
    for name, default in (defaults | {"seconds": 30}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        bench = Bench(args.binary.resolve(), Path(scratch))
        with filled_office(bench, args) as nodes:
            began = time.monotonic()
            if args.way == "recv":
                took = bench.time("recv", "--dir", nodes[0]["dir"], "--out", bench.scratch / "out")
                saved = [handle(path.read_bytes()) for path in (bench.scratch / "out").iterdir()]
                handled = sorted((began + took, queue, place) for _, queue, place in saved)
            else:
                end, count = began + args.seconds, args.workers
                jobs = [(nodes[n % len(nodes)], args.way, f"{n}/{count}", end) for n in range(count)]
                with multiprocessing.Pool(count) as pool:
                    handled = sorted(each for some in pool.starmap(work, jobs, 1) for each in some)
            left = json.loads(Office(nodes[0]).call("GET", "/v1/status"))["store"]["inbox_messages"]
    next_place: dict[tuple[bytes, bytes], int] = {}
    for _, queue, place in handled:
        if place != next_place.get(queue, 0):
            raise SystemExit(f"message {place} of {queue} was handled out of order, or twice")
        next_place[queue] = place + 1
    if len(handled) + left != args.messages:
        raise SystemExit(f"{len(handled)} were handled and {left} are left, of {args.messages}")
    seconds = handled[-1][0] - began
    shape = f"{args.way}, {args.members} member(s), {args.workers} workers, {args.senders * args.channels} queues"
    print(f"{shape}: {len(handled)} in {seconds:.1f} s, {len(handled) / seconds:.0f} a second")


if __name__ == "__main__":
    main()
