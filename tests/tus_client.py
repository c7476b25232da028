#!/usr/bin/env python3
"""Has the stock tus client for Python begin an upload at one member, and finish it at another.

tests/tus_client.py target/debug/splitmesh
"""

import json
import random
import sys
import tempfile
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit
from urllib.request import Request, urlopen

from harness import local_network
from tusclient.client import TusClient

BODY = random.Random(1).randbytes(20_000_001)


def get(office: dict[str, Any], path: str) -> bytes:
    with urlopen(Request(office["api"] + path, headers={"Authorization": f"Bearer {office['token']}"})) as answer:
        return bytes(answer.read())


def upload(sender: dict[str, Any], to: str, file: Path) -> None:
    headers = {"Authorization": f"Bearer {sender['token']}", "Idempotency-Key": "survey-14"}
    here, there = (member["api"] for member in sender["members"][:2])
    metadata = {"to": to, "filename": "relevé.zip", "filetype": "application/zip"}
    first = TusClient(f"{here}/v1/uploads", headers).uploader(str(file), metadata=metadata, chunk_size=3_000_000)
    first.upload(stop_at=9_000_000)
    url = there + urlsplit(first.url).path
    second = TusClient(f"{there}/v1/uploads", headers).uploader(str(file), url=url, chunk_size=4 << 20)
    assert second.offset == 9_000_000
    second.upload()


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        (file := Path(scratch, "file")).write_bytes(BODY)
        with local_network(sys.argv[1], Path(scratch, "network"), offices=2, relays=48, members=3) as nodes:
            sender, recipient = nodes["offices"]
            for _ in range(2):
                upload(sender, recipient["name"], file)
            [sent] = json.loads(get(sender, "/v1/messages"))["messages"]
            [entry] = json.loads(get(recipient, "/v1/inbox?wait_s=300"))["messages"]
            labels = entry["id"], entry["filename"], entry["content_type"]
            assert labels == (sent["id"], "relevé.zip", "application/zip")
            assert get(recipient, f"/v1/inbox/{entry['id']}") == BODY
    print("The stock client resumed an upload at another member, and its repeat sent nothing more.")


if __name__ == "__main__":
    main()
