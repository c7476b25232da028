"""Faults of offices and of their disks."""

import shutil
import signal
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from threading import Event
from time import monotonic, sleep

from disks import has_plain_text
from faults import Faults
from history import History
from processes import Node, change_setting


@dataclass
class Copy:
    """Of an office's disk, at some moment between `begun` and `finished`."""

    path: Path
    begun: float
    finished: float


class OfficeFaults(Faults):
    """The first office is only ever paused, and the second keeps its disk, so few exceptions apply to them."""

    def __init__(self, nodes: list[Node], history: History, seed: int, shelf: Path, forks: bool) -> None:
        super().__init__(nodes, history, seed)
        self.shelf, self.forks, self.twins, self.has_small_disk = shelf, forks, False, False
        # Oldest first: the copies in each disk's own past, and all that were ever made.
        self.past: dict[str, list[Copy]] = {node.name: [] for node in nodes}
        self.copies: dict[str, list[Copy]] = {node.name: [] for node in nodes}

    def run(self, stop: Event) -> None:
        deck: list[Callable[[], None]] = [
            lambda: self.pause([self.random.choice(self.nodes)]),
            lambda: self.restart([self.nodes[1]], signal.SIGKILL),
            lambda: self.restart(self.random.sample(self.nodes[1:], 2), signal.SIGKILL),
            lambda: self.restart([self.random.choice(self.nodes[1:])], signal.SIGTERM),
            lambda: self.restart(self.random.sample(self.nodes[1:], 2), signal.SIGTERM),
            lambda: self.kill_during_recovery(self.random.choice(self.nodes[1:]), most_life_s=0.4),
            lambda: self.copy_stopped(self.random.choice(self.nodes[2:])),
            lambda: self.back_up(self.nodes[2:]),
            lambda: self.stay_away(self.random.choice(self.nodes[1:])),
            lambda: self.roll_back([self.random.choice(self.nodes[2:])], wipe=False),
            lambda: self.roll_back([self.random.choice(self.nodes[2:])], wipe=True),
            lambda: self.roll_back(self.nodes[2:], wipe=self.random.random() < 0.3),
        ]
        if self.forks:
            deck += [self.wipe_and_revive, self.wipe_and_restart]
            deck.append(lambda: self.restore_any(self.random.choice(self.nodes[2:])))
        if any(node.proxy for node in self.nodes):
            deck += [self.cut_off, self.cut_off]
        if self.has_small_disk:
            deck += [lambda: self.fill_disk(self.nodes[1])] * 2
        if self.twins:
            deck += [self.run_twin, self.run_twin]
        self.back_up(self.nodes[2:])
        self.play(deck, 3, stop)

    def restart(self, nodes: list[Node], number: signal.Signals) -> None:
        self.take_down(nodes, number)
        for node in nodes:
            if number == signal.SIGTERM:
                self.note("clean_stop", node.name, monotonic())
        self.resume(nodes)

    def stay_away(self, node: Node) -> None:
        """Long enough for its mail to change route, if it has a mailbox."""
        self.take_down([node])
        sleep(self.random.uniform(3, 8))
        self.resume([node])

    def cut_off(self) -> None:
        """The office runs on, and its links fall silent. They then go on, or are all reset with what they held."""
        name, proxy = self.random.choice([(node.name, node.proxy) for node in self.nodes if node.proxy])
        start = monotonic()
        proxy.process.send_signal(signal.SIGSTOP)
        sleep(self.random.uniform(0.5, 8))
        if self.random.random() < 0.5:
            proxy.stop()
            proxy.start()
        proxy.process.send_signal(signal.SIGCONT)
        self.note("cut", name, start)

    def run_twin(self) -> None:
        """A copy of the whole folder runs beside the office, with no clients. That excuses nothing."""
        node, folder = self.random.choice(self.nodes[1:]), self.shelf / "twin"
        self.take_down([node])
        # Hidden files come and go, and a socket cannot be copied.
        shutil.copytree(node.folder, folder, ignore=shutil.ignore_patterns(".*", "api.sock"))
        self.resume([node])
        sleep(2)
        change_setting(folder, "api", "127.0.0.1:0")
        start = monotonic()
        with (node.home / "logs" / f"{node.name}.twin.log").open("ab") as log:
            with subprocess.Popen([node.binary, "office", "--dir", folder], stdout=log, stderr=log) as twin:
                sleep(self.random.uniform(1, 6))
                self.note("twin" if twin.poll() is None else "crash", node.name, start)
                twin.kill()
        shutil.rmtree(folder)

    def kill_during_recovery(self, node: Node, most_life_s: float) -> None:
        for _ in range(4):
            self.take_down([node])
            self.bring_up([node], 0)
            sleep(self.random.uniform(0, most_life_s))
        self.await_api([node])

    def shelve(self, node: Node, make: Callable[[Path], object]) -> Copy:
        begun = monotonic()
        path = self.shelf / f"{node.name}-{begun}"
        make(path)
        copy = Copy(path, begun, monotonic())
        if has_plain_text(path):
            self.note("plain_text", node.name, monotonic())
        self.past[node.name].append(copy)
        self.copies[node.name].append(copy)
        return copy

    def copy_stopped(self, node: Node) -> None:
        self.take_down([node])
        self.shelve(node, lambda path: shutil.copytree(node.folder / "data", path))
        self.resume([node])

    def backup_of(self, node: Node) -> Copy:
        return self.shelve(node, lambda path: node.command("backup", "--out", path))

    def back_up(self, nodes: list[Node]) -> None:
        for node in nodes:
            self.backup_of(node)

    def roll_back(self, nodes: list[Node], wipe: bool) -> None:
        self.take_down(nodes)
        for node in nodes:
            earliest = [] if wipe else self.past[node.name][: self.random.randint(1, 4)]
            self.replace_disk(node, earliest[-1] if earliest else None)
        self.resume(nodes)
        if wipe:
            self.back_up(self.nodes[2:])

    def restore(self, node: Node, copy: Copy | None) -> None:
        self.take_down([node])
        self.replace_disk(node, copy)
        self.resume([node])

    def replace_disk(self, node: Node, copy: Copy | None) -> None:
        shutil.rmtree(node.folder / "data")
        if copy and copy.path.is_dir():
            shutil.copytree(copy.path, node.folder / "data")
            self.note("copy_back", node.name, copy.begun)
        elif copy:
            node.command("restore", copy.path)
        self.note("rollback", node.name, copy.begun if copy else 0)
        past = self.past[node.name]
        if copy in past:
            del past[past.index(copy) + 1 :]
        elif copy:
            self.note("revival", node.name, copy.finished)
            past[:] = [copy]
        else:
            past.clear()

    def sender_and_peer(self) -> tuple[Node, Node]:
        sender = self.random.choice(self.nodes[2:])
        return sender, self.random.choice([node for node in self.nodes if node is not sender])

    def wipe_and_revive(self) -> None:
        """A backup holds mail for a paused peer. An empty disk sends later mail, and then the backup returns."""
        sender, peer = self.sender_and_peer()
        with self.paused([peer]):
            sleep(1)
            copy = self.backup_of(sender)
            self.restore(sender, None)
        sleep(self.random.uniform(0.5, 3))
        self.restore(sender, copy)

    def wipe_and_restart(self) -> None:
        """Looks much the same to the peer, but the mail that it has missed is the later, and must arrive."""
        sender, peer = self.sender_and_peer()
        with self.paused([peer]):
            self.restore(sender, None)
            sleep(1)
            self.restart([sender], signal.SIGKILL)
        self.backup_of(sender)

    def restore_any(self, node: Node) -> None:
        self.restore(node, self.random.choice(self.copies[node.name]))
