"""Seeded faults. Each one is over, and its nodes are started again, before the next of its line begins."""

import json
import shutil
import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from random import Random
from threading import Event, Thread
from time import monotonic, sleep

from clients import call
from disks import filled
from history import Fault, History
from processes import START_S, Node, Office

STARVE_S = 3
MOST_UNSAFE = 35  # Spread over 12 operators, that leaves 32 outside the largest: one too few.


class Faults:
    def __init__(self, nodes: list[Node], history: History, seed: int) -> None:
        self.nodes, self.history = nodes, history
        self.random = Random(f"{seed} faults {nodes[0].name}")
        self.down_since: dict[Node, float] = {}

    def play(self, deck: list[Callable[[], None]], most_gap_s: float, stop: Event) -> None:
        """Deals from a shuffled deck, so that even a short run meets most kinds."""
        while True:
            for fault in self.random.sample(deck, len(deck)):
                if stop.wait(self.random.uniform(0.2, most_gap_s)):
                    return
                self.strike(fault)

    def strike(self, fault: Callable[[], None]) -> None:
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
            self.down_since.setdefault(node, monotonic())
            node.send(number)
        for node in nodes:
            node.stop(number)

    def bring_up(self, nodes: list[Node], most_wait_s: float) -> None:
        sleep(self.random.uniform(0, most_wait_s))
        for node in nodes:
            self.note("down", node.name, self.down_since.pop(node, monotonic()))
            self.note("restart", node.name, monotonic())
            node.start()

    def await_api(self, nodes: list[Node]) -> None:
        give_up = monotonic() + START_S
        for node in nodes:
            while call(node, "GET", "/v1/inbox?limit=1")[0][3] != 200:
                if node.has_exited() or monotonic() > give_up:
                    raise RuntimeError(f"{node.name} did not come back: see its log")
                sleep(0.02)

    def resume(self, nodes: list[Node]) -> None:
        self.bring_up(nodes, 1.5)
        self.await_api(nodes)

    @contextmanager
    def paused(self, nodes: list[Node]) -> Iterator[None]:
        start = monotonic()
        for node in nodes:
            node.send(signal.SIGSTOP)
        try:
            yield
        finally:
            for node in nodes:
                node.send(signal.SIGCONT)
                self.note("pause", node.name, start)

    def pause(self, nodes: list[Node]) -> None:
        with self.paused(nodes):
            sleep(self.random.uniform(0.5, 4))

    def fill_disk(self, victim: Node) -> None:
        """It must be on a small disk."""
        start = monotonic()
        with filled(victim.folder.parent, spare=self.random.choice([0, 0, 1 << 20, 40 << 20])):
            sleep(self.random.uniform(2, 8))
        self.note("full", victim.name, start)


class RelayFaults(Faults):
    def __init__(self, nodes: list[Node], history: History, seed: int, offices: list[Office]) -> None:
        super().__init__(nodes, history, seed)
        self.offices = offices
        self.churns = False
        self.spared: list[Node] = []  # They live through every fault, and are not among `nodes`.

    def run(self, stop: Event) -> None:
        deck: list[Callable[[], None]] = [self.starve] + [self.replace_one] * 3 * self.churns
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

    def replace_one(self) -> None:
        """A machine with a new key takes its slot. The first office, which is never stopped, publishes that."""
        relay = self.random.choice(self.nodes)
        listen = (relay.folder / "settings.toml").read_text().split('"')[1]
        self.take_down([relay])
        shutil.rmtree(relay.folder)
        keys, office = relay.home / "keys" / relay.operator, self.offices[0].members[0].folder
        place = ("--relay-dir", relay.folder, "--listen", listen)
        relay.run("operator", "replace", "--dir", keys, relay.name, "--office", office, *place)
        self.bring_up([relay], 0)

    def starve(self) -> None:
        victims = self.random.sample(self.nodes, len(self.nodes) + len(self.spared) - MOST_UNSAFE)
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

    def watch(self, office: Office, start: float) -> None:
        """Notes when the office first says that it cannot send, or else when it was last asked and said that it can.

        One member does not speak for the others' links.
        """
        could_send: list[Fault] = []
        while len(office.members) == 1 and monotonic() < start + STARVE_S:
            outcome, answer = call(office, "GET", "/v1/status")
            if outcome[3] == 200 and not json.loads(answer)["can_send"]:
                self.note("cannot_send", office.name, start)
                return
            if outcome[3] == 200 and outcome[1] < start + STARVE_S:
                could_send = [Fault("can_send", office.name, start, outcome[0])]
            sleep(0.002)
        self.history.faults += could_send
