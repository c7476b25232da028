"""The Python half of time_clients.py. The bare side has no retries, no proof, and one key for a whole batch."""

import io
import json
import os
import resource
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from threading import Event

import urllib3
from splitmesh import Message, Office

JOB = json.loads(sys.argv[1])
HERE, THERE, NOTES = JOB["here"], JOB["there"], JOB["notes"]
sender, reader = (Office(it["api"], it["token"]) for it in (HERE, THERE))
pool = urllib3.PoolManager()


def call(office: dict[str, str], method: str, path: str, body: bytes = b"", **headers: str) -> bytes:
    answer = pool.request(
        method, office["api"] + path, body, None, headers | {"Authorization": f"Bearer {office['token']}"}
    )
    assert answer.status < 300, answer.data
    return answer.data


def send_bare(note: bytes) -> str:
    for _ in range(NOTES // 1000):
        body = b"".join(b"--edge\r\n\r\n%b\r\n" % note for _ in range(1000)) + b"--edge--\r\n"
        headers = {"Content-Type": "multipart/mixed; boundary=edge", "Idempotency-Key": os.urandom(16).hex()}
        receipts = json.loads(call(HERE, "POST", f"/v1/batch?to={THERE['name']}", body, **headers))["messages"]
    return str(receipts[-1]["id"])


def send_by_client(note: bytes) -> str:
    return [it.result() for it in [sender.submit(THERE["name"], note) for _ in range(NOTES)]][-1]


def consume_bare(note: bytes) -> None:
    left = NOTES
    while left:
        entries = json.loads(call(THERE, "POST", "/v1/inbox/claim?limit=1000"))["messages"]
        ids = json.dumps({"ids": [it["id"] for it in entries]}).encode()
        answer = io.BytesIO(call(THERE, "POST", "/v1/inbox/bodies", ids))
        for line in iter(answer.readline, b""):
            assert answer.read(json.loads(line)["bytes"]) == note
            left -= 1
        call(THERE, "POST", "/v1/collect", ids)


def consume_by_client(check: Callable[[Message], bool], wanted: int) -> None:
    verdicts, stop = [], Event()

    def handle(message: Message) -> None:
        verdicts.append(check(message))
        if len(verdicts) == wanted:
            stop.set()

    reader.consume(None, handle, stop=stop)
    assert all(verdicts)


def seconds(send: Callable[[], str], consume: Callable[[], None]) -> tuple[float, float]:
    began = time.perf_counter()
    last = send()
    sending = time.perf_counter() - began
    assert json.loads(call(HERE, "GET", f"/v1/messages/{last}?wait_s=600"))["state"] == "delivered"
    began = time.perf_counter()
    consume()
    return sending, time.perf_counter() - began


def time_file() -> None:
    size = (file := Path("file")).stat().st_size
    consume = partial(consume_by_client, lambda it: sum(chunk.count(0) for chunk in it.chunks()) == size, 1)
    up, down = seconds(partial(sender.send, THERE["name"], file), consume)
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    print(f"  {size >> 20} MiB: sent in {up:.1f} s, read in {down:.1f} s, with {peak_mb} MB of memory")


def time_notes(note: bytes) -> None:
    bare = seconds(partial(send_bare, note), partial(consume_bare, note))
    own = seconds(partial(send_by_client, note), partial(consume_by_client, lambda it: it.read() == note, NOTES))
    for verb, least, took in zip(("send", "consume"), bare, own, strict=True):
        print(f"  {verb} {len(note)} B: {NOTES / took:.0f} a second, bare {NOTES / least:.0f}: {least / took:.2f}")


time_file()
for length in JOB["sizes"]:
    time_notes(os.urandom(length))
