"""The Python half of check.py. It answers each line of its input once more mail has gone round."""

import json
import random
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import count
from pathlib import Path
from threading import Event

from splitmesh import Error, Labels, Message, Office, Rejected

PLACES = json.loads(Path("places.json").read_text())
HQ, FIELD = PLACES["hq"]["name"], PLACES["field"]["name"]
hq = Office([PLACES["impostor"], *PLACES["members"]], PLACES["hq"]["token"], patience_s=200)
field = Office.at(PLACES["field"]["dir"])
threads, stop = ThreadPoolExecutor(16), Event()


def code_of(sent: Future[str]) -> str:
    assert isinstance(error := sent.exception(), Error) and error.key, error
    return error.code


def take(channel: str, wanted: int, handler: Callable[[Message], object], lease_s: float = 30) -> list[Message]:
    taken: list[Message] = []
    enough = Event()

    def handle(message: Message) -> None:
        taken.append(message)
        if len(taken) == wanted:
            enough.set()
        handler(message)

    field.consume(channel, handle, stop=enough, lease_s=lease_s)
    return taken


def labels_and_refusals() -> None:
    (file := Path("python.bin")).write_bytes(large := random.Random(1).randbytes(20_000_001))
    odd = Labels(channel="py-odd", filename='relevé "1\'; ü.csv', content_type="text/csv", meta={"by": "Zoë 東"})
    subjects = "Année 東", " two\r\nTo: lines ", "large"
    bodies: list[bytes | Path] = [b"", b"--\r\n", file]
    sent = [hq.submit(FIELD, body, **odd | {"subject": it}) for body, it in zip(bodies, subjects, strict=True)]
    around = [hq.submit(to, b"x", channel="py-odd", key=key) for to, key in [("nobody", "py-1"), (FIELD, "py-2")] * 2]
    assert [code_of(it) for it in [*around[::2], hq.submit("nobody", file)]] == ["unknown_recipient"] * 3
    assert around[1].result() == around[3].result()
    assert code_of(hq.submit(FIELD, b"y", channel="py-odd", key="py-2")) == "idempotency_conflict"
    for addresses in PLACES["field"]["api"], PLACES["members"]:
        # A member that does not serve just then cannot tell.
        while (code := code_of(Office(addresses, "wrong", patience_s=0).submit(HQ, b""))) == "unavailable":
            time.sleep(0.2)
        assert code == "unauthorized"
    assert code_of(Office(Path("no.sock"), "any", patience_s=0.1).submit(FIELD, b"")) == "unavailable"
    taken = take("py-odd", 4, Message.read)
    assert [it.id for it in taken] == [it.result() for it in [*sent, around[1]]]
    assert [it.read() for it in taken] == [b"", b"--\r\n", large, b"x"]
    for message, subject in zip(taken, subjects, strict=False):
        labels = message.sender, message.subject, message.filename, message.content_type, message.meta
        assert labels == (HQ, subject, odd["filename"], "text/csv", odd["meta"]), labels


def no_key_is_not_a_key() -> None:
    unset = json.loads('{"channel": "py-keys", "key": null, "meta": null}')
    assert hq.send(FIELD, b"x", **unset) != hq.send(FIELD, b"x", **unset)


def only_silence_times_out() -> None:
    body = bytes(20_000_000)
    assert code_of(Office(Path("silent.sock"), "any", silence_s=0.1, patience_s=0).submit(FIELD, body)) == "unavailable"
    assert Office(Path("slow.sock"), "any", silence_s=2, patience_s=200).send(FIELD, body) == "slow"


def a_failure_holds_up_later_mail() -> None:
    def fail_once(message: Message) -> None:
        if message.read() == b"2" and not failed:
            failed.append(message)
            raise OSError("this failure is planned")

    failed: list[Message] = []
    [hq.send(FIELD, b"%d" % n, channel="py-fails") for n in range(5)]
    assert b"".join(it.read() for it in take("py-fails", 6, fail_once)) == b"012234"


def a_slow_handler_keeps_its_lease() -> None:
    def outlast_the_lease(_: Message) -> None:
        rival = threads.submit(field.consume, "py-slow", stolen.append, stop=(done := Event()))
        time.sleep(27)
        done.set()
        rival.result()

    stolen: list[Message] = []
    hq.send(FIELD, b"", channel="py-slow")
    take("py-slow", 1, outlast_the_lease, lease_s=24)
    assert not stolen


class Stream:
    """Numbered mail, which must come once and in order, but for marked repeats."""

    def __init__(self, sender: Office, to: str, recipient: Office) -> None:
        self.sent: list[str] = []
        self.seen: dict[str, int] = {}
        self.unmarked_repeats = 0
        self.jobs = threads.submit(self.send, sender, to), threads.submit(self.consume, recipient)

    def send(self, sender: Office, to: str) -> None:
        numbers = count()
        while not stop.wait(0.05):
            accepted = [sender.submit(to, b"%d" % next(numbers), channel="py-stream") for _ in range(5)]
            self.sent += [it.result() for it in accepted]

    def consume(self, recipient: Office) -> None:
        recipient.consume("py-stream", self.note, stop=drained)

    def note(self, message: Message) -> None:
        self.unmarked_repeats += message.id in self.seen and not message.redelivered
        self.seen.setdefault(message.id, int(message.read()))

    def await_seen(self, wanted: int) -> None:
        while len(self.seen) < wanted:
            [job.result() for job in self.jobs if job.done()]
            time.sleep(0.05)

    def check(self) -> None:
        self.jobs[0].result()
        self.await_seen(len(self.sent))
        assert list(self.seen.items()) == list(zip(self.sent, count())) and not self.unmarked_repeats


def answer(request: Message) -> bytes:
    if not request.size:
        raise Rejected("empty\n" + "é" * 200)
    return request.read().upper()


def ask(words: bytes) -> None:
    for asker, to in (hq, FIELD), (field, HQ):
        try:
            assert asker.request(to, "py-calls", words, timeout_s=250).read() == words.upper() != b""
        except Rejected as rejected:
            assert (words, str(rejected)) == (b"", "empty " + "é" * 124), rejected


first = labels_and_refusals, no_key_is_not_a_key, a_failure_holds_up_later_mail
for job in map(threads.submit, first):
    job.result()
slow, drained = [threads.submit(it) for it in (a_slow_handler_keeps_its_lease, only_silence_times_out)], Event()
streams = Stream(hq, FIELD, field), Stream(field, HQ, hq)
servers = [threads.submit(office.serve, "py-calls", answer, stop=drained) for office in (hq, field)]
for line in sys.stdin:
    list(threads.map(ask, [b"", b"rice", b"salt"]))
    for stream in streams:
        stream.await_seen(len(stream.sent) + 20)
    if line == "end\n":
        stop.set()
        for stream in streams:
            stream.check()
        drained.set()
        [job.result() for job in slow + servers]
    print(line, end="")
