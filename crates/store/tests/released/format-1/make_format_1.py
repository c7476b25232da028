#!/usr/bin/env python3
"""Makes this fixture with a binary of version 0.1.0: make_format_1.py SPLITMESH SCRATCH_FOLDER. Needs `zstd`."""

import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

here, scratch = Path(__file__).parent, Path(sys.argv[2])
network = subprocess.Popen([sys.argv[1], "up", "--dir", scratch, "--relays", "60"])
while not (scratch / "nodes.json").exists():
    time.sleep(0.2)
me, near, away = json.loads((scratch / "nodes.json").read_text())["offices"]


def call(office: dict[str, str], method: str, path: str, body: bytes | None = None, key: str | None = None) -> bytes:
    headers = {"Authorization": f"Bearer {office['token']}"} | ({"Idempotency-Key": key} if key else {})
    with urllib.request.urlopen(urllib.request.Request(office["api"] + path, body, headers, method=method)) as answer:
        return bytes(answer.read())


def send(sender: dict[str, str], to: dict[str, str], n: int) -> str:
    path = f"/v1/messages?to={to['name']}"
    return str(json.loads(call(sender, "POST", path, f"body {n}".encode(), f"key {n}"))["id"])


def keep(name: str, content: bytes) -> None:
    subprocess.run(["zstd", "-19qfo", here / f"{name}.zst"], input=content, check=True)


try:
    for n in range(140):
        to = away if n % 10 == 3 else near
        sent = send(me, to, n)
        call(me, "GET", f"/v1/messages/{sent}?wait_s=30")
        if n != 135:
            call(to, "DELETE", f"/v1/inbox/{sent}")
    call(near, "GET", f"/v1/messages/{send(near, me, 1000)}?wait_s=30")
    time.sleep(2)
    os.kill(away["pid"], signal.SIGKILL)
    call(me, "DELETE", f"/v1/messages/{send(me, away, 140)}")
    time.sleep(2)
    keep("messages.json", call(me, "GET", "/v1/messages"))
    keep("audit.json", call(me, "GET", "/v1/audit"))
    keep("backup", call(me, "GET", "/v1/backup"))
    os.kill(me["pid"], signal.SIGKILL)
    for file in (Path(me["dir"]) / "data").iterdir():
        keep(file.name, file.read_bytes())
finally:
    network.terminate()
    network.wait()
