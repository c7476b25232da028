#!/usr/bin/env python3
"""Generates two Python clients from the OpenAPI description, and has each send, batch and read real bytes.

tests/generated_clients.py target/debug/splitmesh
"""

import importlib
import io
import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from harness import local_network

DESCRIPTION = Path(__file__).parent.parent / "crates/api/src/openapi.json"
RANDOM = random.Random(1)
SINGLE = RANDOM.randbytes(300_000)
BATCH = [bytes(range(256)), b"", RANDOM.randbytes(70_000)]

Node = dict[str, Any]


def generate(out: Path) -> None:
    commands = [
        f"openapi-generator-cli generate -g python --package-name by_generator -i {DESCRIPTION} -o {out}",
        f"openapi-python-client generate --meta none --fail-on-warning --path {DESCRIPTION} --output-path by_client",
    ]
    for command in commands:
        ran = subprocess.run(command.split(), cwd=out, capture_output=True, text=True, check=False)
        assert ran.returncode == 0, ran.stdout + ran.stderr
    sys.path.insert(0, str(out))


def split_bodies(answer: bytes) -> list[bytes]:
    stream = io.BytesIO(answer)
    return [stream.read(json.loads(line)["bytes"]) for line in iter(stream.readline, b"")]


def try_openapi_generator(sender: Node, recipient: Node) -> None:
    package = importlib.import_module("by_generator")
    here, there = (
        package.DefaultApi(package.ApiClient(package.Configuration(host=node["api"], access_token=node["token"])))
        for node in (sender, recipient)
    )
    first = here.send(to=recipient["name"], body=SINGLE, content_type="text/csv", idempotency_key="generator")
    rest = here.send_batch(to=recipient["name"], messages=[(f"{n}.bin", body) for n, body in enumerate(BATCH)])
    ids = [receipt.id for receipt in [first, *rest.messages]]
    assert here.show_message(ids[-1], wait_s=60).state == "delivered"

    inbox = there.claim().messages
    assert [entry.id for entry in inbox] == ids
    assert (inbox[0].content_type, inbox[1].filename) == ("text/csv", "0.bin")
    assert [bytes(there.read(id)) for id in ids] == [SINGLE, *BATCH]
    assert split_bodies(there.read_many()) == [SINGLE, *BATCH]
    there.collect(ids[0])
    there.collect_many(package.Ids(ids=ids[1:]))
    assert there.list_inbox().messages == []
    bulletin = here.send_bulletin(body=SINGLE, subject="Curfew", priority=package.Priority.URGENT)
    [entry] = there.list_inbox(wait_s=60).messages
    assert (entry.subject, entry.priority, bytes(there.read(entry.id))) == ("Curfew", "urgent", SINGLE)
    assert entry.sent_at.year > 2020 and here.show_bulletin(bulletin.id).recipients[0].id == entry.id
    there.collect(entry.id)
    assert here.update_roster(bytes(here.export_roster())).new == 0
    assert here.status().can_send and ids[0] in [message.id for message in here.list_messages().messages]


def try_openapi_python_client(sender: Node, recipient: Node) -> None:
    package, models, types = (importlib.import_module(f"by_client{name}") for name in ("", ".models", ".types"))

    def call(node: Node, operation: str, **arguments: object) -> Any:  # noqa: ANN401
        client = package.AuthenticatedClient(node["api"], node["token"], raise_on_unexpected_status=True)
        answer = importlib.import_module(f"by_client.api.default.{operation}").sync(client=client, **arguments)
        assert not isinstance(answer, models.Error), answer
        return answer

    def file(body: bytes) -> object:
        return types.File(payload=io.BytesIO(body))

    first = call(sender, "send", to=recipient["name"], body=file(SINGLE), content_type="text/csv")
    rest = call(sender, "send_batch", to=recipient["name"], body=models.Batch([file(body) for body in BATCH]))
    ids = [receipt.id for receipt in [first, *rest.messages]]
    assert call(sender, "show_message", id=ids[-1], wait_s=60).state == "delivered"

    inbox = call(recipient, "claim").messages
    assert [entry.id for entry in inbox] == ids and inbox[0].content_type == "text/csv"
    assert [call(recipient, "read", id=id).payload.read() for id in ids] == [SINGLE, *BATCH]
    assert split_bodies(call(recipient, "read_many").payload.read()) == [SINGLE, *BATCH]
    call(recipient, "collect", id=ids[0])
    call(recipient, "collect_many", body=models.Ids(ids[1:]))
    assert call(recipient, "list_inbox").messages == []
    bulletin = call(sender, "send_bulletin", body=file(SINGLE), subject="Curfew", priority=models.Priority.URGENT)
    [entry] = call(recipient, "list_inbox", wait_s=60).messages
    assert (entry.subject, entry.priority) == ("Curfew", "urgent") and entry.sent_at.year > 2020
    assert call(sender, "show_bulletin", id=bulletin.id).recipients[0].id == entry.id
    assert call(sender, "update_roster", body=call(sender, "export_roster")).new == 0
    assert call(sender, "status").can_send
    assert ids[0] in [message.id for message in call(sender, "list_messages").messages]


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        generate(Path(scratch))
        with local_network(sys.argv[1], Path(scratch) / "network", offices=2, relays=48) as nodes:
            sender, recipient = nodes["offices"]
            try_openapi_generator(sender, recipient)
            try_openapi_python_client(sender, recipient)
    print("Both generated clients sent, batched and read the same bytes.")


if __name__ == "__main__":
    main()
