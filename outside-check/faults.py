"""Seeded faults. Each one is over, and its nodes are started again, before the next of its line begins."""

import json
import shutil
import signal
from collections.abc import Callable
from pathlib import Path
from random import Random
from threading import Event, Thread
from time import monotonic, sleep

from clients import call
from history import Fault, History
from processes import START_S, Node

STARVE_S = 3
MOST_UNSAFE = 35  # Spread over 12 operators, that leaves 32 outside the largest: one too few.


class Faults:
    def __init__(self, nodes: list[Node], history: History, seed: int) -> None:
        self.nodes, self.history = nodes, history
        self.random = Random(f"{seed} faults {nodes[0].role}")

    def play(self, deck: list[Callable[[], None]], most_gap_s: float, stop: Event) -> None:
        """Deals from a shuffled deck, so that even a short run meets most kinds."""
        while True:
            for fault in self.random.sample(deck, len(deck)):
                if stop.wait(self.random.uniform(0.2, most_gap_s)):
                    return
                fault()

    def note(self, kind: str, node: str, start: float) -> None:
        self.history.faults.append(Fault(kind, node, start, monotonic()))

    def note_crashes(self, nodes: list[Node]) -> None:
        for node in nodes:
            if node.has_exited():
                self.note("crash", node.name, monotonic())

    def take_down(self, nodes: list[Node], number: signal.Signals = signal.SIGKILL) -> None:
        self.note_crashes(nodes)
        for node in nodes:
            node.send(number)
        for node in nodes:
            node.stop(number)

    def bring_up(self, nodes: list[Node], most_wait_s: float) -> None:
        sleep(self.random.uniform(0, most_wait_s))
        for node in nodes:
            self.note("restart", node.name, monotonic())
            node.start()

    def pause(self, nodes: list[Node]) -> None:
        start = monotonic()
        for node in nodes:
            node.send(signal.SIGSTOP)
        sleep(self.random.uniform(0.5, 4))
        for node in nodes:
            node.send(signal.SIGCONT)
            self.note("pause", node.name, start)


class RelayFaults(Faults):
    def __init__(self, nodes: list[Node], history: History, seed: int, offices: list[Node]) -> None:
        super().__init__(nodes, history, seed)
        self.offices = offices

    def run(self, stop: Event) -> None:
        deck: list[Callable[[], None]] = [self.starve]
        for victims in (self.some, self.operator):
            deck += self.kill_and_pause(victims)
        self.play(deck, 5, stop)

    def some(self) -> list[Node]:
        return self.random.sample(self.nodes, self.random.randint(1, 10))

    def operator(self) -> list[Node]:
        name = self.random.choice(self.nodes).operator
        return [node for node in self.nodes if node.operator == name]

    def kill_and_pause(self, victims: Callable[[], list[Node]]) -> list[Callable[[], None]]:
        return [lambda: self.kill(victims()), lambda: self.pause(victims())]

    def kill(self, nodes: list[Node]) -> None:
        self.take_down(nodes)
        self.bring_up(nodes, 4)

    def starve(self) -> None:
        victims = self.random.sample(self.nodes, len(self.nodes) - MOST_UNSAFE)
        self.take_down(victims)
        start = monotonic()
        # A paused office answers late, and must not lengthen the fault.
        watchers = [Thread(target=self.watch, args=(office, start)) for office in self.offices]
        for watcher in watchers:
            watcher.start()
        sleep(STARVE_S)
        self.note("starved", "relays", start)
        self.bring_up(victims, 0)
        for watcher in watchers:
            watcher.join()

    def watch(self, office: Node, start: float) -> None:
        """Notes when the office first says that it cannot send."""
        while monotonic() < start + STARVE_S:
            stamp, answer = call(office, "GET", "/v1/status")
            if stamp[3] == 200 and not json.loads(answer)["can_send"]:
                self.note("cannot_send", office.name, start)
                return
            sleep(0.002)


class OfficeFaults(Faults):
    """The first office is only ever paused, and the second keeps its disk, so few exceptions apply to them."""

    def __init__(self, nodes: list[Node], history: History, seed: int, shelf: Path) -> None:
        super().__init__(nodes, history, seed)
        self.shelf = shelf
        self.copies: dict[str, list[tuple[float, Path]]] = {node.name: [] for node in nodes}

    def run(self, stop: Event) -> None:
        deck: list[Callable[[], None]] = [
            lambda: self.pause([self.random.choice(self.nodes)]),
            lambda: self.restart([self.nodes[1]], signal.SIGKILL),
            lambda: self.restart(self.random.sample(self.nodes[1:], 2), signal.SIGKILL),
            lambda: self.restart([self.random.choice(self.nodes[1:])], signal.SIGTERM),
            self.kill_during_recovery,
            self.copy_stopped,
            self.back_up,
            lambda: self.roll_back([self.random.choice(self.nodes[2:])], wipe=False),
            lambda: self.roll_back([self.random.choice(self.nodes[2:])], wipe=True),
            lambda: self.roll_back(self.nodes[2:], wipe=self.random.random() < 0.3),
        ]
        self.back_up()
        self.play(deck, 3, stop)

    def await_api(self, nodes: list[Node]) -> None:
        give_up = monotonic() + START_S
        for node in nodes:
            while call(node, "GET", "/healthz")[0][3] != 200:
                if node.has_exited() or monotonic() > give_up:
                    raise RuntimeError(f"{node.name} did not come back: see its log")

    def resume(self, nodes: list[Node]) -> None:
        self.bring_up(nodes, 1.5)
        self.await_api(nodes)

    def restart(self, nodes: list[Node], number: signal.Signals) -> None:
        self.take_down(nodes, number)
        self.resume(nodes)

    def kill_during_recovery(self) -> None:
        nodes = [self.random.choice(self.nodes[1:])]
        for _ in range(4):
            self.take_down(nodes)
            self.bring_up(nodes, 0)
            sleep(self.random.uniform(0, 0.4))
        self.await_api(nodes)

    def shelve(self, node: Node) -> Path:
        now = monotonic()
        self.copies[node.name].append((now, self.shelf / f"{node.name}-{now}"))
        return self.copies[node.name][-1][1]

    def copy_stopped(self) -> None:
        node = self.random.choice(self.nodes[2:])
        self.take_down([node])
        shutil.copytree(node.folder / "data", self.shelve(node))
        self.resume([node])

    def back_up(self) -> None:
        for node in self.nodes[2:]:
            node.command("backup", "--out", self.shelve(node))

    def roll_back(self, nodes: list[Node], wipe: bool) -> None:
        self.take_down(nodes)
        for node in nodes:
            self.replace_disk(node, keep=0 if wipe else self.random.randint(1, 4))
        self.resume(nodes)
        if wipe:
            self.back_up()

    def replace_disk(self, node: Node, keep: int) -> None:
        """Restores the last of the first `keep` copies. Later ones belong to an abandoned past, and are dropped."""
        copies = self.copies[node.name]
        del copies[keep:]
        shutil.rmtree(node.folder / "data")
        taken = 0.0
        if copies:
            taken, copy = copies[-1]
            if copy.is_dir():
                shutil.copytree(copy, node.folder / "data")
            else:
                node.command("restore", copy)
        self.note("rollback", node.name, taken)
