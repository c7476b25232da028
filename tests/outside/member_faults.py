"""Faults of an office's members. Each strikes an office in full health, and its leader more often than not."""

import shutil
import signal
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from functools import partial
from http.client import HTTPConnection
from pathlib import Path
from threading import Event
from time import monotonic, sleep

from disks import has_plain_text
from faults import Faults
from history import History
from members import Members
from processes import Node

Strike = Callable[[Node], None]


class MemberFaults(Faults):
    def __init__(self, group: Members, history: History, seed: int, shelf: Path, count: int = 3) -> None:
        super().__init__(group.office.members, history, seed)
        self.group, self.name, self.shelf, self.count = group, group.office.name, shelf, count
        self.copies: dict[Node, list[Path]] = {}

    def deaths(self) -> list[Strike]:
        return [self.kill, self.stop_cleanly, self.freeze, self.isolate]

    def of_one(self) -> list[Strike]:
        """None of these is a restart of the office, so none excuses anything."""
        deck = [*self.deaths(), self.deafen, self.mute, self.cut_one_link, self.kill_during_recovery, self.wipe]
        deck += [self.slow_and_wipe, self.depose, self.wipe_in_turn] * 2 + [self.zero_bodies, self.part_followers]
        deck += [self.wipe_two, self.wipe_two, self.wipe_two, self.tolerate_less] * (self.count >= 5)
        deck += [self.roll_back, self.roll_back, self.run_clone, self.let_clone_take_over, self.replace, self.remove]
        deck += [self.fill_disk] * 2 * bool(self.group.disk_mib)
        return deck + [self.cut_from_relays] * 2 * self.group.cuts

    def of_several(self) -> list[Strike]:
        return [
            self.kill_all,
            self.kill_all,
            self.kill_all_and_lose_a_disk,
            self.kill_two,
            self.outvote,
            self.split_all,
        ]

    def run(self, deck: list[Strike], prelude: Callable[[Event], None] | None, stop: Event) -> None:
        self.grow()
        if prelude:
            prelude(stop)
        self.play([partial(self.aim, strike) for strike in deck], 2.5, stop)

    def grow(self) -> None:
        """The office restarts cleanly, at some moment of the first `member add`."""
        sleep(self.random.uniform(0.5, 2))
        self.note("clean_stop", self.name, monotonic())
        first, start = self.nodes[0], monotonic()
        own = ("--own-address", self.group.addresses[first], "--own-listen", self.group.listen(first))
        second = self.group.seat(first, "add", *own)
        self.note("outage", self.name, start)
        self.admit(second)
        while len(self.nodes) < self.count:
            self.admit(self.group.seat(self.random.choice(self.nodes), "add"))

    def admit(self, node: Node) -> None:
        self.nodes.append(node)
        self.bring_up([node], 0)
        self.group.await_health()

    def aim(self, strike: Strike) -> None:
        leader = self.group.await_health()
        victim = leader if self.random.random() < 0.5 else self.random.choice(self.nodes)
        start = monotonic()
        try:
            strike(victim)
            self.group.await_health()
        finally:
            self.note(f"{strike.__name__}{' leader' * (victim is leader)}", victim.name, start)

    def bring_up(self, nodes: list[Node], most_wait_s: float) -> None:
        sleep(self.random.uniform(0, most_wait_s))
        for node in nodes:
            node.start()
            self.group.rewire()

    def others(self, victim: Node) -> list[Node]:
        return self.random.sample([node for node in self.nodes if node is not victim], len(self.nodes) - 1)

    def linger(self) -> None:
        """Now too short for a failover, and now long enough to show that the office goes on without the member."""
        sleep(self.random.choice([self.random.uniform(0.1, 2), self.random.uniform(4, 7)]))

    def kill(self, victim: Node, number: signal.Signals = signal.SIGKILL) -> None:
        self.take_down([victim], number)
        self.keep_copy(victim)
        self.linger()
        self.bring_up([victim], 0)

    def stop_cleanly(self, victim: Node) -> None:
        self.kill(victim, signal.SIGTERM)

    def freeze(self, victim: Node) -> None:
        with self.paused([victim]):
            self.keep_copy(victim)
            self.linger()

    def kill_during_recovery(self, victim: Node) -> None:
        for _ in range(4):
            self.take_down([victim])
            self.bring_up([victim], 0)
            sleep(self.random.uniform(0, 1))

    def cut(self, ways: list[tuple[Node, Node]]) -> None:
        with self.group.held(ways, reset=self.random.random() < 0.5):
            self.linger()

    def both_ways(self, victim: Node, others: list[Node]) -> list[tuple[Node, Node]]:
        return [way for other in others for way in [(victim, other), (other, victim)]]

    def isolate(self, victim: Node) -> None:
        """It keeps its clients and its links to the relays."""
        self.cut(self.both_ways(victim, self.others(victim)))

    def deafen(self, victim: Node) -> None:
        self.cut([(other, victim) for other in self.others(victim)])

    def mute(self, victim: Node) -> None:
        self.cut([(victim, other) for other in self.others(victim)])

    def cut_one_link(self, victim: Node) -> None:
        self.cut(self.both_ways(victim, self.others(victim)[:1]))

    def refusal(self, node: Node, method: str, path: str) -> bytes | None:
        with closing(HTTPConnection(node.api.removeprefix("http://"), timeout=30)) as connection:
            connection.request(method, path, headers={"Authorization": f"Bearer {self.group.office.token}"})
            try:
                answer = connection.getresponse()
            except TimeoutError:
                raise RuntimeError(f"{node.name} gives no answer to {path}") from None
            return None if answer.status == 200 else answer.read()

    def part_followers(self, _: Node) -> None:
        """Each of two that cannot reach each other answers claims and the page, or tells the load balancer."""
        first, second = self.random.sample(self.others(self.group.await_health()), 2)
        with self.group.held(self.both_ways(first, [second]), reset=self.random.random() < 0.5):
            sleep(4)
            for node in first, second:
                for method, path in ("POST", "/v1/inbox/claim?channel=unused"), ("GET", "/v1/mail?folder=drafts"):
                    if (refusal := self.refusal(node, method, path)) and not self.refusal(node, "GET", "/healthz"):
                        raise RuntimeError(f"{node.name} is healthy, and refuses {path}: {refusal!r}")

    def cut_from_relays(self, victim: Node) -> None:
        assert victim.proxy
        start = monotonic()
        victim.proxy.process.send_signal(signal.SIGSTOP)
        self.linger()
        victim.proxy.process.send_signal(signal.SIGCONT)
        self.note("cut", victim.name, start)

    def keep_copy(self, node: Node) -> None:
        copies = self.copies.setdefault(node, [])
        copies.append(shutil.copytree(node.folder / "data", self.shelf / f"{node.name}-{monotonic()}"))
        if has_plain_text(copies[-1]):
            self.note("plain_text", node.name, monotonic())
        if len(copies) > 2:
            shutil.rmtree(copies.pop(1))

    def have_a_copy(self, node: Node) -> None:
        if node not in self.copies:
            self.freeze(node)
            self.group.await_health()
            sleep(1)

    def change_disk(self, node: Node, copy: Path | None) -> None:
        shutil.rmtree(node.folder / "data")
        if copy:
            shutil.copytree(copy, node.folder / "data")

    def roll_back(self, victim: Node) -> None:
        self.have_a_copy(victim)
        self.take_down([victim])
        self.change_disk(victim, self.random.choice(self.copies[victim]))
        self.bring_up([victim], 1.5)

    def wipe(self, victim: Node) -> None:
        self.take_down([victim])
        self.change_disk(victim, None)
        self.bring_up([victim], 1.5)

    def slow_and_wipe(self, victim: Node) -> None:
        """Its disk is lost while its latest bodies are still on their way to the others."""
        ways = [(victim, other) for other in self.others(victim)]
        with self.group.slowed(ways):
            sleep(self.random.uniform(1, 3))
            with self.group.held(ways, reset=True):
                self.take_down([victim])
        self.change_disk(victim, None)
        self.bring_up([victim], 1.5)

    def wipe_in_turn(self, victim: Node) -> None:
        """Each disk is lost as soon as the office says that it can bear that."""
        for node in [victim, *self.others(victim)[:2]]:
            self.group.await_health()
            self.wipe(node)

    def wipe_two(self, victim: Node) -> None:
        self.take_down(pair := [victim, self.others(victim)[0]])
        self.linger()
        for node in pair:
            self.change_disk(node, None)
        self.bring_up(pair, 0)

    def tolerate_less(self, victim: Node) -> None:
        """It loses a disk while it tolerates one loss, and two as soon as it says that it tolerates two again."""
        for losses, strike in (1, self.wipe), (2, self.wipe_two):
            self.group.tolerate(losses, self.random.choice(self.nodes))
            self.group.await_health()
            sleep(self.random.uniform(0, 3) * (losses == 1))
            strike(victim)
            self.group.await_health()

    def zero_bodies(self, victim: Node) -> None:
        """The rest of its disk is sound, so only a check of its copies can tell."""
        self.take_down([victim])
        bodies = victim.folder / "data/bodies"
        bodies.write_bytes(bytes(bodies.stat().st_size))
        self.bring_up([victim], 1.5)

    def depose(self, victim: Node) -> None:
        """Conversations move to a member that returns, while their last owners' writes are still on their way."""
        self.take_down([victim])
        sleep(3)
        others = self.others(victim)
        with self.group.slowed([(source, sink) for source in others for sink in others if source is not sink]):
            sleep(1)
            self.bring_up([victim], 0)
            sleep(self.random.uniform(3, 6))

    def run_clone(self, victim: Node) -> None:
        """A copy of the folder runs beside the member, and has clients. It may refuse to run."""
        with self.paused([victim]):
            clone = self.group.clone(victim)
        self.nodes.append(clone)
        self.bring_up([clone], 1)
        self.linger()
        self.group.discard(clone)

    def let_clone_take_over(self, victim: Node) -> None:
        """An old copy gets the address of a paused member, which then wakes, and can still dial out."""
        with self.paused([victim]):
            clone = self.group.clone(victim)
        sleep(1)
        with self.paused([victim]):
            self.group.route(self.group.addresses[victim], clone)
            self.nodes.append(clone)
            self.bring_up([clone], 0)
            self.linger()
        self.linger()
        self.group.discard(victim)
        if clone.has_exited():
            self.bring_up([clone], 0)

    def number_of(self, node: Node) -> str:
        return str(self.group.survey(node)[node]["id"])

    def replace(self, victim: Node) -> None:
        """The member that was declared dead comes back, and has clients."""
        number, by = self.number_of(victim), self.others(victim)[0]
        self.take_down([victim])
        successor = self.group.seat(by, "replace", number)
        self.nodes.append(successor)
        self.bring_up([successor, victim], 1)
        self.linger()
        self.group.discard(victim)

    def remove(self, victim: Node) -> None:
        number, by = self.number_of(victim), self.others(victim)[0]
        self.admit(self.group.seat(by, "add"))
        by.run("member", "remove", "--dir", by.folder, number)
        self.linger()
        self.group.discard(victim)

    @contextmanager
    def outage(self) -> Iterator[None]:
        """A majority restarts, which may count as a crash of the office."""
        start = monotonic()
        yield
        self.group.await_health()
        self.note("outage", self.name, start)

    @contextmanager
    def all_down(self, number: signal.Signals = signal.SIGKILL) -> Iterator[None]:
        start = monotonic()
        self.take_down(self.nodes, number)
        yield
        self.note("restart", self.name, monotonic())
        for node in self.random.sample(self.nodes, len(self.nodes)):
            self.bring_up([node], 0.7)
        self.note("down", self.name, start)

    def kill_all(self, _: Node) -> None:
        with self.all_down():
            sleep(self.random.uniform(0, 1))

    def kill_all_and_lose_a_disk(self, victim: Node) -> None:
        self.have_a_copy(victim)
        with self.all_down():
            self.change_disk(victim, self.random.choice([None, *self.copies[victim]]))

    def roll_back_all(self, _: Node) -> None:
        """The one fault of members that is a rollback of their office."""
        begun = monotonic()
        with self.all_down():
            for node in self.nodes:
                self.keep_copy(node)
        self.group.await_health()
        sleep(self.random.uniform(1, 3))
        with self.all_down():
            for node in self.nodes:
                self.change_disk(node, self.copies[node][-1])
            self.note("rollback", self.name, begun)
            self.note("copy_back", self.name, begun)

    def kill_two(self, victim: Node) -> None:
        with self.outage():
            self.take_down(pair := [victim, self.others(victim)[0]])
            self.linger()
            for node in pair:
                self.bring_up([node], 0.7)

    def outvote(self, victim: Node) -> None:
        """Two members confirm writes. One dies, the other returns on an old disk, and the third never had them.

        The first returns where only the second can hear it, so that the other two could elect a leader without it.
        """
        forgetful, absent = self.others(victim)[:2]
        self.have_a_copy(forgetful)
        with self.group.held(self.both_ways(absent, self.others(absent)), reset=True):
            sleep(3)
            self.take_down([victim, forgetful])
        with self.outage():
            self.change_disk(forgetful, self.random.choice([None, *self.copies[forgetful]]))
            self.bring_up([forgetful], 0)
            sleep(self.random.uniform(0, 4))
            with self.group.held(self.both_ways(victim, [absent]), reset=True):
                self.bring_up([victim], 0)
                sleep(4)

    def split_all(self, _: Node) -> None:
        start = monotonic()
        self.cut([(source, sink) for source in self.nodes for sink in self.others(source)])
        self.note("down", self.name, start)
