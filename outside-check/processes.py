"""A network from `splitmesh up`, and its nodes as processes to signal and restart."""

import json
import os
import re
import select
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

OFFICES, RELAYS, OPERATORS = 4, 72, 12
START_S = 180


class Node:
    """Held by a pidfd, so that no signal can reach another process that has inherited the pid."""

    def __init__(self, binary: Path, role: str, entry: dict[str, Any]) -> None:
        self.binary, self.role = binary, role
        self.name: str = entry["name"]
        self.folder = Path(entry["dir"])
        self.operator: str = entry.get("operator", "")
        self.api: str = entry.get("api", "")
        self.token: str = entry.get("token", "")
        self._pidfd = os.pidfd_open(entry["pid"])
        self._child: subprocess.Popen[bytes] | None = None

    def has_exited(self, wait_s: float = 0) -> bool:
        return bool(select.select([self._pidfd], [], [], wait_s)[0])

    def send(self, number: signal.Signals) -> None:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._pidfd, number)

    def stop(self, number: signal.Signals = signal.SIGKILL) -> None:
        self.send(number)
        if not self.has_exited(START_S):
            raise TimeoutError(f"{self.name} outlived {number.name}")
        if self._child:
            self._child.wait()

    def start(self) -> None:
        with (self.folder.parent / "logs" / f"{self.name}.log").open("ab") as log:
            self._child = subprocess.Popen([self.binary, self.role, "--dir", self.folder], stdout=log, stderr=log)
        old, self._pidfd = self._pidfd, os.pidfd_open(self._child.pid)
        os.close(old)

    def set_threads(self, threads: int) -> None:
        """Takes effect at the next start."""
        path = self.folder / "settings.toml"
        others = re.sub(r"(?m)^threads\b.*\n", "", path.read_text())
        path.write_text(f"threads = {threads}\n{others}")

    def run(self, *arguments: str | Path) -> None:
        result = subprocess.run([self.binary, *arguments], capture_output=True, text=True)
        if result.returncode:
            raise RuntimeError(f"{result.args} gave {result.returncode}: {result.stdout}{result.stderr}")

    def command(self, verb: str, *arguments: str | Path) -> None:
        self.run(verb, "--dir", self.folder, *arguments)

    def check_ledgers(self, export: Path) -> None:
        self.run("audit", "export", "--dir", self.folder, "--out", export)
        self.run("audit", "check", export, "--roster", self.folder.parent / "roster")


@dataclass
class Network:
    offices: list[Node]
    relays: list[Node]


@contextmanager
def running_network(binary: Path, out: Path) -> Iterator[Network]:
    folder = out / "network"
    sizes = [f"--offices={OFFICES}", f"--relays={RELAYS}", f"--operators={OPERATORS}"]
    with (out / "up.log").open("wb") as log:
        up = subprocess.Popen([binary, "up", "--dir", folder, *sizes], stdout=log, stderr=log)
    network = Network([], [])
    try:
        give_up = time.monotonic() + START_S
        while not (folder / "nodes.json").exists():
            if up.poll() is not None or time.monotonic() > give_up:
                raise RuntimeError(f"the network did not start: see {out / 'up.log'}")
            time.sleep(0.1)
        nodes = json.loads((folder / "nodes.json").read_text())
        network.offices += [Node(binary, "office", entry) for entry in nodes["offices"]]
        network.relays += [Node(binary, "relay", entry) for entry in nodes["relays"]]
        yield network
    finally:
        for node in network.offices + network.relays:
            node.stop()
        up.terminate()
        up.wait()
