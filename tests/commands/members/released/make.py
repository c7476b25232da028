#!/usr/bin/env python3
"""Makes VERSION.tar.gz with the binary of that version: make.py SPLITMESH SCRATCH VERSION.

Member 3 is stopped early and so is behind. The others are killed. Each body is its file name, repeated.
From 0.5 on, a worker holds a lease.
"""

import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

binary, scratch = sys.argv[1], Path(sys.argv[2])
network = subprocess.Popen([binary, "up", "--dir", scratch, "--offices", "3", "--relays", "48", "--members", "3"])
while not (scratch / "nodes.json").exists():
    time.sleep(0.2)
hub, field, absent = json.loads((scratch / "nodes.json").read_text())["offices"]


def post(office: dict[str, Any], path: str, name: str) -> str:
    headers = {"Authorization": f"Bearer {office['token']}", "Idempotency-Key": name}
    request = urllib.request.Request(f"{office['api']}{path}filename={name}", name.encode() * 100, headers)
    with urllib.request.urlopen(request) as answer:
        return str(json.load(answer)["id"])


def exchange(number: int) -> None:
    for sender, recipient, name in (field, hub, f"in-{number}"), (hub, field, f"out-{number}"):
        sent = post(sender, f"/v1/messages?to={recipient['name']}&", name)
        headers = {"Authorization": f"Bearer {sender['token']}"}
        urllib.request.urlopen(urllib.request.Request(f"{sender['api']}/v1/messages/{sent}?wait_s=60", None, headers))
    post(hub, f"/v1/messages?to={absent['name']}&", f"waiting-{number}")


os.kill(absent["pid"], signal.SIGTERM)
time.sleep(3)
exchange(0)
os.kill(hub["members"][2]["pid"], signal.SIGTERM)
time.sleep(3)
exchange(1)
post(hub, "/v1/bulletins?", "bulletin")
if sys.argv[3] >= "0.5":
    claiming = {"Authorization": f"Bearer {hub['token']}", "Idempotency-Key": "claim"}
    urllib.request.urlopen(urllib.request.Request(f"{hub['api']}/v1/inbox/claim?limit=1&lease_s=3600", b"", claiming))
token = subprocess.check_output([binary, "token", "create", "reader", "--can", "read", "--dir", hub["dir"]])
(scratch / "reader.token").write_bytes(token.strip())
time.sleep(3)
for member in hub["members"][:2]:
    os.kill(member["pid"], signal.SIGKILL)
network.terminate()
network.wait()
fixture = Path(__file__).parent / f"{sys.argv[3]}.tar.gz"
subprocess.run(["tar", "-czf", fixture, "--owner=0", "--group=0", "--exclude=logs", "-C", scratch, "."], check=True)
