#!/usr/bin/env python3
"""Counts the IP bytes on one office's links: for lone notes, for a form with and without compression, and while idle.

Needs root:  unshare --net sh -c 'ip link set lo up && bench/link_bytes.py target/release/splitmesh'
"""

import argparse
import json
import os
import re
import socket
import statistics
import struct
import subprocess
import tempfile
import threading
import time
import urllib.request
from itertools import pairwise
from pathlib import Path
from typing import Any

IPV4, RCVBUFFORCE = 0x0800, 33


def call(office: dict[str, Any], path: str, body: bytes | None = None) -> dict[str, Any]:
    request = urllib.request.Request(office["api"].rstrip("/") + path, body)
    request.add_header("Authorization", f"Bearer {office['token']}")
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
        return dict(json.loads(answer.read() or "{}"))


class Tap:
    """The packets of the connections that an office has to the relays, each as its time, bytes up and bytes down."""

    def __init__(self, office: dict[str, Any]) -> None:
        listing = subprocess.check_output(["ss", "-tnpH", "state", "established"], text=True)
        # Connections to different relays can have the same local port.
        ports = re.findall(rf":(\d+) +\S+:(\d+) +users:.*pid={office['pid']},", listing)
        self.ports = {(int(near), int(far)) for near, far in ports if f":{near}" not in office["api"]}
        self.packets: list[tuple[float, int, int]] = []
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        raw = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(IPV4))
        raw.setsockopt(socket.SOL_SOCKET, RCVBUFFORCE, 256 << 20)
        raw.bind(("lo", IPV4))
        while True:
            length, source, target = struct.unpack("!2xH16xHH", raw.recv(24))
            is_up, is_down = (source, target) in self.ports, (target, source) in self.ports
            if is_up or is_down:
                self.packets.append((time.monotonic(), length * is_up, length * is_down))


def cost_up(tap: Tap, sender: dict[str, Any], recipient: dict[str, Any], body: bytes, query: str = "") -> int:
    tap.packets.clear()
    id = call(sender, f"/v1/messages?to={recipient['name']}{query}", body)["id"]
    assert call(sender, f"/v1/messages/{id}?wait_s=60")["state"] == "delivered"
    call(recipient, "/v1/collect", json.dumps({"ids": [id]}).encode())
    time.sleep(2)
    return sum(up for _, up, _ in tap.packets)


def watch_idle(tap: Tap, office: dict[str, Any], seconds: int) -> None:
    def counted() -> int:
        return int(sum(call(office, "/v1/status")["traffic"]["this_month"].values()))

    # Until it rests, and has ordered all its beats.
    time.sleep(260)
    tap.packets.clear()
    before, to_mb_a_day = counted(), 86_400e-6 / seconds
    time.sleep(seconds)
    print(f"idle: {sum(up + down for _, up, down in tap.packets) * to_mb_a_day:.2f} MB a day")
    print(f"the budget counts {(counted() - before) * to_mb_a_day:.2f}")
    print(f"longest silence: {max(b[0] - a[0] for a, b in pairwise(tap.packets)):.1f} s")


def measure(args: argparse.Namespace, recipient: dict[str, Any], office: dict[str, Any]) -> None:
    time.sleep(10)
    tap = Tap(office)
    print(f"{len(tap.ports)} links")
    if args.idle_s:
        return watch_idle(tap, office, args.idle_s)
    notes = [cost_up(tap, office, recipient, os.urandom(4096)) / 4096 for _ in range(9)]
    print(f"a lone 4 KiB note: {statistics.median(notes):.2f} bytes up a byte, of", *(f"{it:.2f}" for it in notes))
    rows = (json.dumps({"household": n, "village": f"v{n % 7}", "litres": n * n % 97}) for n in range(40_000))
    form = "\n".join(rows).encode()[:1_700_000]
    for query in "", "&compress=true":
        print(f"a form of 1.7 MB{query}: {cost_up(tap, office, recipient, form, query) / 1e6:.2f} MB up")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--relays", default="60")
    parser.add_argument("--idle-s", type=int, help="watch an idle office instead, best for a multiple of 222 s")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as home:
        listing = Path(home) / "net" / "nodes.json"
        command = [args.binary, "up", "--dir", str(listing.parent), "--offices", "2", "--relays", args.relays]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as network:
            try:
                while not listing.exists() and network.poll() is None:
                    time.sleep(0.2)
                measure(args, *json.loads(listing.read_text())["offices"])
            finally:
                network.terminate()


main()
