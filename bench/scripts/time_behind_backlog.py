#!/usr/bin/env python3
"""Times a little mail that lies behind much other mail: lists of three messages, or one file in the drop folder.

`disk` says how much a queued note takes. Compare a small --others with a large one.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from time_api import Office
from time_backlog import ask, named
from time_commands import Bench, report

FEW = 3
NOTE_BYTES = 200
CHANNELS = 80
BATCH = 2000


def wait_until(is_done: Callable[[], object]) -> None:
    give_up = time.monotonic() + 900
    while not is_done():
        if time.monotonic() > give_up:
            raise SystemExit("mail has stopped moving")
        time.sleep(0.02)


def send(sender: Office, to: str, channel: str, count: int) -> list[str]:
    parts = (b"--b\r\nSubject: x\r\n\r\n%s\r\n" % os.urandom(NOTE_BYTES // 2).hex().encode() for _ in range(count))
    accepted = ask(sender, "POST", f"batch?to={to}&channel={channel}", b"".join(parts) + b"--b--\r\n")
    return [message["id"] for message in accepted["messages"]]


def fill(sender: Office, to: str, count: int) -> None:
    step = min(BATCH, count // CHANNELS + 1)
    for nth, done in enumerate(range(0, count, step)):
        send(sender, to, f"busy-{nth % CHANNELS}", min(step, count - done))


def held(office: Office, box: str) -> int:
    lines = office.call("GET", "/metrics").decode().splitlines()
    return sum(int(float(line.split()[-1])) for line in lines if line.startswith(f"splitmesh_{box}_messages"))


def time_list(office: Office, name: str, path: str, expected: list[str]) -> None:
    def check() -> None:
        if [message["id"] for message in ask(office, "GET", path)["messages"]] != expected:
            raise SystemExit(f"{path} lists other messages")

    office.timed(name, check, 9)


def lists(bench: Bench, offices: list[Office], others: int) -> None:
    sender, recipient, third = offices
    create: list[str | Path] = [bench.binary, "token", "create", "--dir", bench.sender, "app", "--can", "send"]
    scoped = Office(
        sender.node | {"token": subprocess.run(create, check=True, capture_output=True, text=True).stdout.strip()}
    )

    def time_sent(where: str, few: list[str], state: str) -> None:
        # The store packs and sums up its rows between commits.
        time.sleep(3 + others / 10_000)
        time_list(scoped, f"{where}: a token's", "messages", few)
        for query in ("channel=rare", "to=office-3", f"state={state}", "channel=rare&order=newest"):
            time_list(sender, f"{where}: {query}", f"messages?{query}", few[:: -1 if "newest" in query else 1])

    fill(sender, "office-2", others)
    wait_until(lambda: held(recipient, "inbox") == others)
    from_third = send(third, "office-2", "rare", FEW)
    few = send(scoped, "office-3", "rare", FEW)
    wait_until(lambda: held(recipient, "inbox") == others + FEW and held(third, "inbox") == FEW)
    ask(third, "POST", "collect", json.dumps({"ids": few, "rejected": "no"}).encode())
    time_sent("outbox", few, "rejected")
    for query in ("channel=rare", "from=office-3", "part=2/3"):
        time_list(recipient, f"inbox: {query}", f"inbox?{query}", from_third)
    while entries := ask(recipient, "GET", "inbox?limit=5000")["messages"]:
        ask(recipient, "POST", "collect", named(entries))
    wait_until(lambda: held(sender, "outbox") == 0)
    time_sent("history", few, "rejected")


def disk(bench: Bench, offices: list[Office], others: int) -> None:
    os.kill(offices[2].node["pid"], 15)
    started = time.perf_counter()
    fill(offices[0], "office-3", others)
    report(f"accept {others} notes", [time.perf_counter() - started])
    for file in sorted((bench.sender / "data").iterdir()):
        print(f"{file.name:36} {file.stat().st_blocks * 512 / others:9.0f} bytes a note")


def folder(bench: Bench, offices: list[Office], others: int) -> None:
    os.kill(offices[2].node["pid"], 15)
    drop = bench.scratch / "drop"
    for office in ("office-2", "office-3"):
        (drop / "out" / office).mkdir(parents=True)

    def time_one(name: str) -> None:
        (drop / "out/office-2" / name).write_text(name)
        started = time.perf_counter()
        wait_until(lambda: any(it["filename"] == name for it in ask(offices[1], "GET", "inbox")["messages"]))
        report(f"{name}: arrives", [time.perf_counter() - started])
        wait_until((drop / "sent" / name).exists)
        report(f"{name}: is in sent/", [time.perf_counter() - started])

    with subprocess.Popen([bench.binary, "folder", "--dir", bench.sender, drop], stderr=subprocess.DEVNULL) as serving:
        try:
            time_one("alone")
            for number in range(others):
                (drop / f"out/office-3/{number}.csv").write_bytes(os.urandom(NOTE_BYTES))
            time_one("behind a drop")
            wait_until(lambda: held(offices[0], "outbox") == others + 2)
            times = [it["accepted_at"] for it in ask(offices[0], "GET", "messages?to=office-3")["messages"]]
            report(f"{others} are accepted, to a second", [times[-1] - times[0]])
            time_one("beside a backlog")
        finally:
            serving.kill()


def main() -> None:
    cases = {"lists": (lists, 150_000), "folder": (folder, 4000), "disk": (disk, 50_000)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="a release build of splitmesh")
    parser.add_argument("case", choices=cases)
    parser.add_argument("--others", type=int, help="the messages or files of the backlog")
    args = parser.parse_args()
    run, others = cases[args.case]
    with tempfile.TemporaryDirectory() as scratch:
        bench = Bench(args.binary.resolve(), Path(scratch))
        with bench.network("net"):
            nodes = json.loads(Path(scratch, "net/nodes.json").read_text())["offices"]
            run(bench, [Office(node) for node in nodes], args.others or others)
    print(f"load average: {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    main()
