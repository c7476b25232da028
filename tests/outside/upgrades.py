"""Office faults in a network that starts on a released binary, and is upgraded under traffic."""

import signal
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from threading import Event
from time import monotonic, sleep

from history import History
from member_faults import MemberFaults
from office_faults import Copy, OfficeFaults
from processes import START_S, Node


@dataclass
class Rollout:
    released: Path
    new: Path
    seconds: float


class Upgrades(OfficeFaults):
    """Upgrades the offices one by one, between the other faults. The first is the last, once those have ended."""

    def __init__(
        self, nodes: list[Node], history: History, seed: int, shelf: Path, forks: bool, rollout: Rollout
    ) -> None:
        super().__init__(nodes, history, seed, shelf, forks)
        self.rollout = rollout
        start, seconds = monotonic(), rollout.seconds
        self.released_since = {node.name: start for node in nodes if node.binary == rollout.released}
        self.due: list[tuple[float, Callable[[], None]]] = [
            (start + 0.15 * seconds, lambda: self.upgrade_and_restore(nodes[2])),
            (start + 0.3 * seconds, lambda: self.upgrade_and_go_back(nodes[3])),
            (start + 0.45 * seconds, lambda: self.upgrade(nodes[1])),
            (start + 0.6 * seconds, lambda: self.upgrade_and_restore(nodes[3])),
        ]

    def run(self, stop: Event) -> None:
        super().run(stop)
        for node in self.nodes:
            if node.name in self.released_since:
                self.upgrade(node)

    def strike(self, fault: Callable[[], None]) -> None:
        while self.due and self.due[0][0] < monotonic():
            self.due.pop(0)[1]()
        fault()

    def upgrade(self, node: Node) -> None:
        """The first starts are cut short, so that some kills fall within the upgrade of the store."""
        self.take_down([node], self.random.choice([signal.SIGTERM, signal.SIGKILL]))
        node.binary = self.rollout.new
        self.note("release", node.name, self.released_since.pop(node.name))
        self.bring_up([node], 0)
        sleep(self.random.uniform(0, 0.02))
        self.kill_during_recovery(node, most_life_s=0.04)

    def upgrade_after_backup(self, node: Node) -> Copy:
        copy = self.backup_of(node)
        self.upgrade(node)
        sleep(self.random.uniform(1, 3))
        return copy

    def upgrade_and_restore(self, node: Node) -> None:
        self.restore(node, self.upgrade_after_backup(node))

    def upgrade_and_go_back(self, node: Node) -> None:
        """The release does not read the new store, so it needs its own backup."""
        copy = self.upgrade_after_backup(node)
        self.take_down([node])
        node.binary = self.rollout.released
        self.released_since[node.name] = monotonic()
        start = subprocess.run([node.binary, "office", "--dir", node.folder], capture_output=True, timeout=START_S)
        if start.returncode != 1:
            raise RuntimeError(f"the release did not refuse the upgraded store of {node.name}: {start.stderr!r}")
        self.replace_disk(node, copy)
        self.resume([node])


def upgrade_members(faults: MemberFaults, rollout: Rollout, stop: Event) -> None:
    """The office has grown and taken mail on the release. All its members are then upgraded together."""
    stop.wait(rollout.seconds * faults.random.uniform(0.2, 0.4))
    faults.group.await_health()
    with faults.all_down(faults.random.choice([signal.SIGTERM, signal.SIGKILL])):
        for node in faults.nodes:
            node.binary = rollout.new
        faults.note("release", faults.name, 0)
