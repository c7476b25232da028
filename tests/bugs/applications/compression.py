"""Mail that asks for compression costs a fraction of its length on every route, and reads as it was sent."""

import json
import os
from base64 import b64encode

from rig.network import Network
from rig.office import MIB
from rig.tus import tus
from rig.verdict import need, run, say


def form(size):
    rows = (json.dumps({"household": n, "village": f"v{n % 7}", "litres": n * n % 97}) for n in range(size // 40))
    return "\n".join(rows).encode()[:size]


def wrong_with(way, sender, recipient, body, send, is_held=False):
    def sent_bytes():
        return sum(member.get("/v1/status")["traffic"]["since_start"]["sent_bytes"] for member in sender.members)

    before = sent_bytes()
    id = send()
    if is_held:
        sender.await_state(id, "held")
        recipient.start()
    entry = need(recipient.inbox("?wait_s=25") or recipient.inbox("?wait_s=25"), f"{way} did not arrive")[0]
    cost, id = sent_bytes() - before, entry["id"]
    say(f"{way} from {sender}: {len(body)} bytes cost {cost}")
    if cost > len(body):
        return f"{way} of {len(body)} bytes cost {cost}"
    if {entry["bytes"], sender.message(id)["bytes"]} != {len(body)}:
        return f"{way} does not show its own length"
    if recipient.call("GET", f"/v1/inbox/{id}", Range=f"bytes={len(body) // 3}-") != (206, body[len(body) // 3 :]):
        return f"a range of {way} differs"
    if recipient.read_as_documented() != [(id, body)]:
        return f"{way} differs"
    sender.await_state(id, "collected")
    if sender.message(id)["bytes"] != len(body):
        return f"{way} has lost its length in the history"


def wrong_between(a, b, small, large):
    path = a.dir.parent / "form.json"
    path.write_bytes(small)
    ways = [
        ("a note", small, lambda: a.send(b, small, "&compress=true", Idempotency_Key="note")),
        ("a part", small, lambda: a.batch(b, [({"Compress": "true"}, small)])),
        ("the command's file", small, lambda: a.cli("send", "--to", b, "--compress", path)),
        ("a large file", large, lambda: a.send(b, large, "&compress=true")),
        ("an upload", large, lambda: upload(a, b, large)),
    ]
    for way, body, send in ways:
        if wrong := wrong_with(way, a, b, body, send):
            return wrong
    for key, body in ("note", small), ("upload", large):
        if a.state(a.send(b, body, Idempotency_Key=key)) != "collected":
            return "a repeat without compression was another message"
    noise = os.urandom(100_000)
    a.batch(b, [({}, noise), ({}, b"")], "&compress=true")
    if [body for _, body in b.take(2, 60)] != [noise, b""]:
        return "bodies that do not shrink differ"


def upload(a, b, body):
    """In two requests that meet inside a piece."""
    metadata = ",".join(
        f"{name} {b64encode(it.encode()).decode()}" for name, it in [("to", b.name), ("compress", "true")]
    )
    headers = tus(a, "POST", "/v1/uploads", Upload_Length=len(body), Upload_Metadata=metadata, Idempotency_Key="upload")
    for start, end in (0, 5 * MIB), (5 * MIB, len(body)):
        tus(a, "PATCH", headers["Location"], body[start:end], Upload_Offset=start)


def test():
    net = Network(3, 60, members=3)
    net.ready()
    hub, field, mailbox = net.offices
    small, large = form(1_700_000), form(9 * MIB)
    if wrong := wrong_between(hub, field, small, large) or wrong_between(field, hub, small, large):
        return wrong
    if field.call("POST", f"/v1/messages?to={hub}&compress=gzip", b"x")[0] != 400:
        return "a wrong value was accepted"
    bulletin = "/v1/bulletins?compress=true"
    if wrong := wrong_with("a bulletin", hub, field, small, lambda: hub.json("POST", bulletin, small)):
        return wrong
    field.use_mailbox(mailbox, hub)
    return wrong_with("held mail", hub, field, large, lambda: hub.send(field, large, "&compress=true"), is_held=True)


run(test)
