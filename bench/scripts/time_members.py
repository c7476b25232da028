#!/usr/bin/env python3
"""Times how an office of several members stores mail, through HTTP. No relay runs, so all mail waits in the outbox.

accept   --rate messages a second, and how long each takes to be accepted
flood    as many as --clients can send
repair   --gigabytes in the outbox and --rate a second; a member loses its disk, and the others make its copies again
history  --messages in the last day's history and --rate a second; a member loses its disk, and takes a snapshot
"""

import argparse
import http.client
import json
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

THREADS = 16
OFFICES = 13
NOISE = memoryview(random.Random(0).randbytes(2 << 20))


@dataclass
class Load:
    members: list[str]
    token: str
    seconds: float
    clients: int
    rate: float = 0  # Of all clients together. With 0, each sends as fast as it can.
    keeps: bool = False  # Otherwise each message is cancelled, which erases it.


@dataclass
class Sent:
    at: float
    wait: float
    size: int
    status: int


def size_of_message(draw: random.Random) -> int:
    """Most are small and a few are large, as in the mission. The mean is about 96 KB."""
    return int(min(max(draw.lognormvariate(9.95, 1.85), 4096), len(NOISE)))


def call(
    connection: http.client.HTTPConnection,
    token: str,
    method: str,
    path: str,
    body: memoryview | None = None,
    key: str = "",
) -> tuple[int, dict[str, str]]:
    connection.request(
        method, path, body, {"Authorization": f"Bearer {token}"} | ({"Idempotency-Key": key} if key else {})
    )
    answer = connection.getresponse()
    return answer.status, json.loads(answer.read() or "{}")


def client(load: Load, number: int) -> list[Sent]:
    draw, sent = random.Random(), list[Sent]()
    connection = http.client.HTTPConnection(load.members[number % len(load.members)], timeout=60)
    due, end = time.time(), time.time() + load.seconds
    while (due := due + draw.expovariate(load.rate / load.clients) if load.rate else time.time()) < end:
        time.sleep(max(due - time.time(), 0))
        size, began, to = size_of_message(draw), time.time(), f"office-{draw.randrange(2, 14)}"
        try:
            status, answer = call(connection, load.token, "POST", f"/v1/messages?to={to}", NOISE[:size])
            sent.append(Sent(began, time.time() - began, size, status))
            if status == 202 and not load.keeps:
                call(connection, load.token, "DELETE", f"/v1/messages/{answer['id']}")
        except OSError:
            sent.append(Sent(began, time.time() - began, size, 0))
        if sent[-1].status != 202:
            connection.close()
            time.sleep(0.2)
    return sent


def clients(load: Load, first: int) -> list[Sent]:
    with ThreadPoolExecutor(THREADS) as pool:
        each = pool.map(lambda number: client(load, number), range(first, min(first + THREADS, load.clients)))
        return [one for sent in each for one in sent]


def play(load: Load) -> list[Sent]:
    firsts = range(0, load.clients, THREADS)
    with multiprocessing.get_context("spawn").Pool(len(firsts)) as pool:
        return [one for sent in pool.starmap(clients, [(load, first) for first in firsts]) for one in sent]


def figures(sent: list[Sent]) -> dict[str, float]:
    accepted = sorted((one for one in sent if one.status == 202), key=lambda one: one.wait)
    seconds = max(one.at + one.wait for one in sent) - min(one.at for one in sent)
    return {
        "a_second": round(len(accepted) / seconds),
        "mb_a_second": round(sum(one.size for one in accepted) / seconds / 1e6),
        "refused": len(sent) - len(accepted),
        "p50_ms": round(accepted[len(accepted) // 2].wait * 1000, 1),
        "p99_ms": round(accepted[len(accepted) * 99 // 100].wait * 1000, 1),
    }


def failures_to_spare(binary: str, member: dict[str, Any]) -> int:
    listed = subprocess.run([binary, "member", "list", "--json", "--dir", member["dir"]], stdout=subprocess.PIPE)
    return int(json.loads(listed.stdout or "{}").get("failures_to_spare", 0))


def repair(options: argparse.Namespace, load: Load, members: list[dict[str, Any]]) -> dict[str, Any]:
    stored = 0
    while stored < options.gigabytes * 1e9:
        stored += sum(one.size for one in play(Load(load.members, load.token, 2, 32, keeps=True)) if one.status == 202)
    lost = members[-1]
    load.members = load.members[:-1]
    before, during = play(load), list[Sent]()
    lost_bytes = (Path(lost["dir"]) / "data/bodies").stat().st_size
    os.kill(lost["pid"], signal.SIGKILL)
    time.sleep(2)
    shutil.rmtree(Path(lost["dir"]) / "data")
    began = time.time()
    with subprocess.Popen([options.binary, "office", "--dir", lost["dir"]], stderr=subprocess.DEVNULL) as returned:
        load.seconds = 5
        while not during or failures_to_spare(options.binary, members[0]) == 0:
            during += play(load)
        seconds = round(time.time() - began)
        returned.terminate()
    return {"lost_mb": lost_bytes // 10**6, "seconds": seconds, "before": figures(before), "during": figures(during)}


def write_history(load: Load, bulletins: int) -> None:
    """A cancelled bulletin leaves a row for each recipient, and its key."""

    def write(number: int) -> None:
        with closing(http.client.HTTPConnection(load.members[number % len(load.members)], timeout=60)) as connection:
            for _ in range(number, bulletins, THREADS):
                _, answer = call(connection, load.token, "POST", "/v1/bulletins", NOISE[:100], key=uuid.uuid4().hex)
                call(connection, load.token, "DELETE", f"/v1/bulletins/{answer['id']}")

    with ThreadPoolExecutor(THREADS) as pool:
        list(pool.map(write, range(THREADS)))


def history(options: argparse.Namespace, load: Load, members: list[dict[str, Any]]) -> dict[str, Any]:
    def wait_until_whole() -> None:
        while failures_to_spare(options.binary, members[0]) == 0:
            time.sleep(0.2)

    writers = max(load.clients // THREADS, 1)
    with multiprocessing.get_context("spawn").Pool(writers) as processes:
        processes.starmap(write_history, [(load, options.messages // (OFFICES - 1) // writers)] * writers)
    *kept, lost = members
    load.members, load.seconds = load.members[:-1], 5
    before, during, most_wal = play(load), list[Sent](), 0
    os.kill(lost["pid"], signal.SIGKILL)
    time.sleep(2)
    shutil.rmtree(Path(lost["dir"]) / "data")
    with ThreadPoolExecutor() as pool, ExitStack() as running:
        began = time.time()
        returned = subprocess.Popen([options.binary, "office", "--dir", lost["dir"]], stderr=subprocess.DEVNULL)
        running.callback(running.enter_context(returned).kill)
        whole = pool.submit(wait_until_whole)
        ended = list[float]()
        whole.add_done_callback(lambda _: ended.append(time.time()))
        while not ended:
            playing = pool.submit(play, load)
            while not playing.done():
                most_wal = max(most_wal, *((Path(it["dir"]) / "data/store.db-wal").stat().st_size for it in kept))
                time.sleep(0.2)
            during += playing.result()
        copied = (Path(lost["dir"]) / "data/store.db").stat().st_size
    sizes = {"copied_mb": copied // 10**6, "most_wal_mb": most_wal // 10**6}
    return sizes | {"seconds": round(ended[0] - began), "before": figures(before), "during": figures(during)}


def usage(member: dict[str, Any]) -> tuple[float, int]:
    """Its CPU time in seconds, and its peak memory in MB."""
    ticks = Path(f"/proc/{member['pid']}/stat").read_text().split()[13:15]
    peak = Path(f"/proc/{member['pid']}/status").read_text().split("VmHWM:")[1].split()[0]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"), int(peak) // 1000


def measure(options: argparse.Namespace, folder: Path) -> dict[str, Any]:
    while not (folder / "nodes.json").exists():
        time.sleep(0.2)
    nodes = json.loads((folder / "nodes.json").read_text())
    office, *others = nodes["offices"]
    # The relays were needed only for the members to join.
    for other in others + nodes["relays"]:
        os.kill(other["pid"], signal.SIGTERM)
    members = office.get("members") or [office]
    if options.tolerate:
        subprocess.run(
            [options.binary, "member", "tolerate", str(options.tolerate), "--dir", office["dir"]], check=True
        )
    time.sleep(2)
    addresses = [member["api"].removeprefix("http://") for member in members]
    load = Load(addresses, office["token"], options.seconds, options.clients, options.rate * (options.case != "flood"))
    if losing := {"repair": repair, "history": history}.get(options.case):
        return losing(options, load, members)
    sent = play(load)
    cpu, peaks = zip(*map(usage, members), strict=True)
    return figures(sent) | {"cpu_ms_a_message": round(sum(cpu) * 1000 / len(sent), 2), "peak_mb": max(peaks)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("case", choices=["accept", "flood", "repair", "history"])
    parser.add_argument("--binary", default="target/release/splitmesh")
    parser.add_argument("--dir", help="where the members keep their data")
    parser.add_argument("--tolerate", type=int, help="lost members; default: the most possible")
    for name, default in ("members", 3), ("rate", 77), ("clients", 32), ("seconds", 20), ("gigabytes", 4):
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    parser.add_argument("--messages", type=int, default=500_000, help="default: 500,000")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        size = ["--offices", str(OFFICES), "--relays", "12", "--members", str(options.members)]
        command = [options.binary, "up", "--dir", folder, *size]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as network:
            try:
                print(json.dumps(measure(options, Path(folder))))
            finally:
                network.terminate()


if __name__ == "__main__":
    main()
