"""A network from `splitmesh up`, and its nodes as processes to signal and restart."""

import json
import os
import random
import select
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1]))
from harness import START_S as START_S
from harness import change_setting as change_setting
from harness import local_network

RELAYS, OPERATORS = 72, 12
BUILT = Path(__file__).resolve().parents[2] / "target/release/splitmesh"


class Proxy:
    """The listening socket outlives each process, so the port stays the same."""

    def __init__(self) -> None:
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        self.start()

    def start(self) -> None:
        descriptor, script = self._listener.fileno(), Path(__file__).with_name("proxy.py")
        self.process = subprocess.Popen([sys.executable, script, str(descriptor)], pass_fds=[descriptor])

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()


class Node:
    """Held by a pidfd, so that no signal can reach another process that has inherited the pid."""

    def __init__(self, binary: Path, role: str, home: Path, entry: dict[str, Any]) -> None:
        self.binary, self.role, self.home = binary, role, home
        self.name: str = entry["name"]
        self.folder = Path(entry.get("dir", ""))
        self.operator: str = entry.get("operator", "")
        self.api: str = entry.get("api", "")
        self.token: str = entry.get("token", "")
        self.proxy: Proxy | None = None
        self.was_restarted = False
        self.stand_in: list[str | Path] = []  # Another program that runs on its folder.
        self.log = home / "logs" / f"{self.name}.log"
        self.pid: int | None = entry.get("pid")
        self._pidfd = os.pidfd_open(self.pid) if self.pid else None
        self._child: subprocess.Popen[bytes] | None = None

    def has_exited(self, wait_s: float = 0) -> bool:
        poll = select.poll()
        if self._pidfd is not None:
            poll.register(self._pidfd)
        return self._pidfd is None or bool(poll.poll(wait_s * 1000))

    def send(self, number: signal.Signals) -> None:
        with suppress(ProcessLookupError):
            if self._pidfd is not None:
                signal.pidfd_send_signal(self._pidfd, number)

    def stop(self, number: signal.Signals = signal.SIGKILL) -> None:
        self.send(number)
        if not self.has_exited(START_S):
            raise TimeoutError(f"{self.name} outlived {number.name}")
        if self._child:
            self._child.wait()

    def start(self) -> None:
        self.was_restarted = True
        with self.log.open("ab") as log:
            program = self.stand_in or [self.binary, self.role]
            self._child = subprocess.Popen([*program, "--dir", self.folder], stdout=log, stderr=log)
        old, self.pid, self._pidfd = self._pidfd, self._child.pid, os.pidfd_open(self._child.pid)
        if old is not None:
            os.close(old)

    def attempt(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *arguments], capture_output=True, text=True)

    def run(self, *arguments: str | Path) -> str:
        result = self.attempt(*arguments)
        if result.returncode:
            raise RuntimeError(f"{result.args} gave {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout

    def command(self, verb: str, *arguments: str | Path) -> None:
        self.run(verb, "--dir", self.folder, *arguments)

    def check_ledgers(self, office: "Office", export: Path, was_rolled_back: bool) -> dict[str, int]:
        self.run("audit", "export", "--dir", self.folder, "--out", export)
        result = self.attempt("audit", "check", export, "--roster", self.home / "roster", "--json")
        report = json.loads(result.stdout)
        # The run knows which offices it has restarted, and which disks it has put back.
        was_restarted = any(member.was_restarted for member in office.members)
        excused = {"incomplete", "unwitnessed"} if was_rolled_back else {"unwitnessed"} if was_restarted else set()
        causes = {doubt["cause"] for doubt in report["exports"][0]["doubts"]}
        # That error comes only of an export that is whole and signed.
        is_caught = was_rolled_back and "the relays knew of a run" in (report["exports"][0]["error"] or "")
        code = 1 if is_caught else 5 if causes else 0
        if report["breaches"] or result.returncode != code or not causes <= excused:
            raise RuntimeError(f"{result.args} gave {result.returncode}: {result.stdout}{result.stderr}")
        return {it: report["exports"][0].get(it, 0) for it in ("ledgers", "rescues")}


@dataclass
class Office:
    """As its clients see it: each request goes to any member, dead or alive. A plain office has one."""

    name: str
    token: str
    members: list[Node]
    worker_token: str = ""
    gone: bool = False  # It will not be started again, so clients must stop retrying.

    @property
    def any_member(self) -> Node:
        return random.choice(self.members[:])

    @property
    def api(self) -> str:
        return self.any_member.api


@dataclass
class Network:
    offices: list[Office]
    relays: list[Node]

    @property
    def nodes(self) -> list[Node]:
        return [member for office in self.offices for member in office.members] + self.relays


def read_nodes(binary: Path, listing: Path) -> Network:
    """From a file in the form of `up`'s `nodes.json`."""
    nodes, network = json.loads(listing.read_text()), Network([], [])
    for entry in nodes["offices"]:
        members = [Node(binary, "office", listing.parent, entry | each) for each in entry.get("members", [{}])]
        network.offices.append(Office(entry["name"], entry["token"], members, entry.get("worker_token", "")))
    network.relays += [Node(binary, "relay", listing.parent, entry) for entry in nodes.get("relays", [])]
    return network


@contextmanager
def running_network(binary: Path, out: Path, offices: int, relays: int = RELAYS, **sizes: int) -> Iterator[Network]:
    with local_network(binary, out / "network", offices=offices, relays=relays, operators=OPERATORS, **sizes):
        network = read_nodes(binary, out / "network/nodes.json")
        try:
            yield network
        finally:
            for node in network.nodes:
                node.stop()
                if node.proxy:
                    node.proxy.stop()
