#!/usr/bin/env python3
"""Makes a fixture of format 2 or later with its release: make_pair.py SPLITMESH SCRATCH FORMAT. Needs zstd."""

import hashlib
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

Office = dict[str, str]

scratch, store_format = Path(sys.argv[2]), int(sys.argv[3])
here = Path(__file__).parent / f"format-{store_format}"
up = [sys.argv[1], "up", "--dir", str(scratch), "--offices", "4", "--relays", "48"]
network = subprocess.Popen(up)
while not (scratch / "nodes.json").exists():
    time.sleep(0.2)
sender, recipient, other, fourth = json.loads((scratch / "nodes.json").read_text())["offices"]
restarted: list[subprocess.Popen[bytes]] = []


def call(office: Office, method: str, path: str, body: bytes | None = None, key: str = "", kind: str = "") -> bytes:
    given = {"Authorization": f"Bearer {office['token']}", "Idempotency-Key": key, "Content-Type": kind}
    headers = {name: value for name, value in given.items() if value}
    with urllib.request.urlopen(urllib.request.Request(office["api"] + path, body, headers, method=method)) as answer:
        return bytes(answer.read())


def send(to: Office, n: int, wait_s: int = 0) -> str:
    path = f"/v1/messages?to={to['name']}&filename=name-{n}.txt"
    if store_format >= 3 and n in (138, 140, 141, 145):
        path += "&channel=cases"
    sent = str(json.loads(call(sender, "POST", path, f"secret body {n}".encode(), f"key {n}"))["id"])
    call(sender, "GET", f"/v1/messages/{sent}?wait_s={wait_s}")
    return sent


def restart(office: Office) -> None:
    os.kill(int(office["pid"]), signal.SIGKILL)
    restarted.append(subprocess.Popen([sys.argv[1], "office", "--dir", office["dir"]]))
    office["pid"] = str(restarted[-1].pid)
    time.sleep(3)


def keep(name: str, content: bytes) -> None:
    (here / name).parent.mkdir(parents=True, exist_ok=True)
    subprocess.run(["zstd", "-19qfo", here / f"{name}.zst"], input=content, check=True)


def keep_office(name: str, office: Office, listings: list[str]) -> None:
    for listing in listings:
        keep(f"{name}/{listing}.json", call(office, "GET", f"/v1/{listing}"))
    if store_format >= 3:
        keep(f"{name}/recovery-key", subprocess.check_output([sys.argv[1], "key", "recovery", "--dir", office["dir"]]))
    keep(f"{name}/backup", call(office, "GET", "/v1/backup"))
    os.kill(int(office["pid"]), signal.SIGKILL)
    for file in (Path(office["dir"]) / "data").iterdir():
        if file.name != "ballast":
            keep(f"{name}/{file.name}", file.read_bytes())


def post(source: Office, to: Office, query: str, body: bytes, kind: str = "") -> str:
    sent = str(json.loads(call(source, "POST", f"/v1/messages?to={to['name']}&{query}", body, kind=kind))["id"])
    call(source, "GET", f"/v1/messages/{sent}?wait_s=3")
    return sent


def post_piece(source: Office, to: Office, index: int) -> str:
    """Of a file of three. The first two are collected as they come, which keeps the fixture small."""
    file = b"x" * ((8 << 20) + 1000)
    kind = f"application/vnd.splitmesh.piece; file={7:032x}; index={index}; size={len(file)}"
    kind += f"; sha256={hashlib.sha256(file).hexdigest()}"
    sent = post(source, to, "filename=scan.bin&channel=scans", file[index << 22 :][: 4 << 20], kind)
    if index < 2:
        call(source, "GET", f"/v1/messages/{sent}?wait_s=60")
        call(to, "DELETE", f"/v1/inbox/{sent}")
    return sent


def keep_worker() -> None:
    """An office with uncollected mail, half a file each way, and deadlines of both kinds."""
    for n in range(3):
        post(fourth, other, "channel=jobs", f"job {n}".encode())
    for index in range(3):
        post_piece(fourth, other, index)
    pieces = [post_piece(other, fourth, index) for index in range(2)]
    time.sleep(3)
    os.kill(int(fourth["pid"]), signal.SIGKILL)
    pieces.append(post_piece(other, fourth, 2))
    call(other, "POST", "/v1/files", json.dumps({"ids": pieces}).encode(), kind="application/json")
    post(other, fourth, "deadline_s=3600", b"within an hour")
    for relay in json.loads((scratch / "nodes.json").read_text())["relays"]:
        os.kill(relay["pid"], signal.SIGKILL)
    restart(other)
    post(other, fourth, "deadline_s=864000", b"accepted with no link")
    keep_office("worker", other, ["messages", "inbox"])


try:
    # History, of which the first block is packed, and two uncollected messages from two starts of the sender.
    for n in range(141):
        if n == 138:
            restart(sender)
        to = other if n % 10 == 3 else recipient
        sent = send(to, n, 30)
        if n not in (135, 140):
            call(to, "DELETE", f"/v1/inbox/{sent}")
    time.sleep(2)
    keep_office("recipient", recipient, ["inbox"])
    # The sender has not yet noticed, so these are keyed and their shares go out. One is then cancelled.
    half_sent = [send(recipient, n) for n in (141, 142, 143)]
    time.sleep(2)
    call(sender, "DELETE", f"/v1/messages/{half_sent[1]}")
    restart(sender)
    for n in (144, 145):
        send(recipient, n)
    time.sleep(2)
    keep_office("sender", sender, ["messages", "audit"])
    if store_format == 5:
        keep_worker()
finally:
    for process in [network, *restarted]:
        process.terminate()
        process.wait()
