"""A network from `splitmesh up`, and its nodes as processes to signal and restart."""

import json
import os
import re
import select
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

OFFICES, RELAYS, OPERATORS = 4, 72, 12
START_S = 180


def change_setting(folder: Path, name: str, value: int | str) -> None:
    """Takes effect at the next start."""
    path = folder / "settings.toml"
    others = re.sub(rf"(?m)^{name}\b.*\n", "", path.read_text())
    path.write_text(f"{name} = {json.dumps(value)}\n{others}")


class Proxy:
    """The listening socket outlives each process, so the port stays the same."""

    def __init__(self) -> None:
        self._listener = socket.create_server(("127.0.0.1", 0))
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

    def __init__(self, binary: Path, role: str, entry: dict[str, Any]) -> None:
        self.binary, self.role = binary, role
        self.name: str = entry["name"]
        self.folder = Path(entry["dir"])
        self.operator: str = entry.get("operator", "")
        self.api: str = entry.get("api", "")
        self.token: str = entry.get("token", "")
        self.proxy: Proxy | None = None
        self.gone = False  # It will not be started again, so clients must stop retrying.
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

    def attempt(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *arguments], capture_output=True, text=True)

    def run(self, *arguments: str | Path) -> str:
        result = self.attempt(*arguments)
        if result.returncode:
            raise RuntimeError(f"{result.args} gave {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout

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
            if node.proxy:
                node.proxy.stop()
        up.terminate()
        up.wait()
