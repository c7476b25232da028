#!/usr/bin/env python3
"""Times a batch of notes on one channel and on a channel each, and a letter beside channels that nobody collects."""

import argparse
import json
import os
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

from time_api import Office
from time_commands import Bench, report
from time_slow_disk import slow_offices
from time_workers import split

RUNS = 7


def send(office: Office, notes: Sequence[tuple[str, bytes]]) -> bool:
    """Each note comes with its channel. Returns whether they were accepted."""
    parts = b"".join(b"--b\r\nChannel: %s\r\n\r\n%s\r\n" % (channel.encode(), body) for channel, body in notes)
    return "messages" in json.loads(office.call("POST", "/v1/batch?to=office-2", parts + b"--b--\r\n"))


def await_inbox(office: Office, count: int) -> None:
    after = ""
    while count > 0:
        listed = json.loads(office.call("GET", f"/v1/inbox?wait_s=15{after}"))
        if not listed["messages"]:
            raise SystemExit(f"{count} notes did not arrive")
        count, after = count - len(listed["messages"]), f"&after={listed['messages'][-1]['cursor']}"


def collect(office: Office, query: str = "") -> list[bytes]:
    bodies: list[bytes] = []
    while mail := split(office.call("GET", f"/v1/inbox/bodies?{query}")):
        office.call("POST", "/v1/collect", json.dumps({"ids": [id for id, _ in mail]}).encode())
        bodies += [body for _, body in mail]
    return bodies


def batches(sender: Office, recipient: Office, count: int, size: int, pause_s: float) -> None:
    seconds: dict[int, list[float]] = {1: [], count: []}
    # The first round makes the two offices known to each other.
    for run in range(1 + RUNS):
        for channels, taken in seconds.items():
            notes = [(f"c{run}-{number % channels}", os.urandom(size)) for number in range(count)]
            time.sleep(pause_s)
            began = time.perf_counter()
            if not send(sender, notes):
                return print(f"{count} notes on {channels} channels are refused")
            await_inbox(recipient, count)
            taken.append(time.perf_counter() - began)
            sent, read = [body for _, body in notes], collect(recipient)
            if sorted(read) != sorted(sent) or (channels == 1 and read != sent):
                raise SystemExit("notes are missing, altered or out of order")
    for channels, taken in seconds.items():
        report(f"{count} of {size} B, {channels} channels", taken[1:])


def letters(sender: Office, recipient: Office, abandoned: int, pause_s: float) -> None:
    accepted = sum(send(sender, [(f"reply-{number}", b"unread")]) for number in range(abandoned))
    await_inbox(recipient, accepted)
    print(f"{accepted} of {abandoned} replies are accepted, and left uncollected")
    seconds = []
    for _ in range(RUNS):
        letter = os.urandom(4000)
        time.sleep(pause_s)
        began = time.perf_counter()
        if "id" not in json.loads(sender.call("POST", "/v1/messages?to=office-2", letter)):
            return print("an ordinary letter is refused")
        recipient.call("GET", "/v1/inbox?channel=default&wait_s=15")
        seconds.append(time.perf_counter() - began)
        if collect(recipient, "channel=default") != [letter]:
            raise SystemExit("the letter is missing or altered")
    report("an ordinary letter beside them", seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/splitmesh"))
    parser.add_argument("--notes", type=int, nargs="*", default=[80], help="in a batch; default: 80")
    parser.add_argument("--bytes", type=int, nargs="*", default=[200], help="in a note; default: 200")
    parser.add_argument("--abandoned", type=int, default=500, help="channels; default: %(default)s")
    parser.add_argument("--sync-ms", type=int, default=0, help="added to each sync; default: %(default)s")
    parser.add_argument("--dir", default="/dev/shm", help="for the offices' folders; default: %(default)s")
    args = parser.parse_args()
    pause_s = 0.3 + args.sync_ms / 100
    with (
        tempfile.TemporaryDirectory(dir=args.dir) as scratch,
        slow_offices(Bench(args.binary.resolve(), Path(scratch)), args.sync_ms) as (sender, recipient),
    ):
        for count in args.notes:
            for size in args.bytes:
                batches(sender, recipient, count, size, pause_s)
        letters(sender, recipient, args.abandoned, pause_s)


if __name__ == "__main__":
    main()
