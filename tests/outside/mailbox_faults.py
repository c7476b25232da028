"""Offices that keep different hours, and faults of the mailboxes that carry their mail."""

import shutil
import signal
from collections.abc import Callable
from functools import partial
from pathlib import Path
from threading import Event
from time import monotonic

from history import History
from office_faults import OfficeFaults
from processes import Node, change_setting

SHIFT_S = (7, 10)
WHOLE_SHIFT_S = 30  # The documents promise that a turn this long mends what a mailbox has lost.


class Shifts(OfficeFaults):
    """Two offices that are never on together, until all their mail has settled. They also change mailboxes."""

    def __init__(
        self, nodes: list[Node], history: History, seed: int, shelf: Path, forks: bool, mailboxes: list[str]
    ) -> None:
        super().__init__(nodes, history, seed, shelf, forks)
        self.mailboxes = mailboxes

    def begin(self) -> None:
        self.take_down(self.nodes[1:], signal.SIGTERM)
        self.note("clean_stop", self.nodes[1].name, monotonic())
        for node in self.nodes:
            self.note("shifts", node.name, monotonic())

    def alternate(self, calm: Event, settled: Event) -> None:
        """Turns are short, but for those that follow the first four of the calm."""
        (on, off), calm_turns = self.nodes, 0
        while not settled.wait(WHOLE_SHIFT_S if calm_turns > 4 else self.random.uniform(*SHIFT_S)):
            calm_turns += calm.is_set()
            if calm.is_set() or self.random.random() < 0.7:
                self.take_down([on], signal.SIGTERM)
                self.note("clean_stop", on.name, monotonic())
            else:
                self.take_down([on])
            if not calm.is_set() and self.random.random() < 0.3:
                change_setting(off.folder, "mailbox", self.random.choice(self.mailboxes))
                self.note("mailbox", off.name, monotonic())
            is_frail = self.forks and off is self.nodes[1] and not calm.is_set()
            if is_frail and self.past[off.name] and self.random.random() < 0.6:
                self.replace_disk(off, self.random.choice([None, *self.past[off.name]]))
            elif is_frail and self.random.random() < 0.7:
                self.shelve(off, partial(shutil.copytree, off.folder / "data"))
            self.bring_up([off], 0)
            self.await_api([off])
            if is_frail:
                self.backup_of(off)
            on, off = off, on
        self.resume([off])


class MailboxFaults(OfficeFaults):
    """A mailbox's faults excuse nothing in the mail of the offices that it serves."""

    def __init__(self, nodes: list[Node], history: History, seed: int, shelf: Path) -> None:
        super().__init__(nodes, history, seed, shelf, forks=True)

    def run(self, stop: Event) -> None:
        kinds: list[Callable[[Node], None]] = [
            lambda node: self.pause([node]),
            lambda node: self.restart([node], signal.SIGKILL),
            lambda node: self.restart([node], signal.SIGTERM),
            lambda node: self.kill_during_recovery(node, most_life_s=0.4),
            self.copy_stopped,
            lambda node: self.back_up([node]),
            lambda node: self.restore(node, None),
            self.restore_any,
            self.restore_any,
        ]
        self.back_up(self.nodes)
        self.play([partial(self.aim, kind) for kind in kinds], 5, stop)

    def aim(self, kind: Callable[[Node], None]) -> None:
        kind(self.random.choice(self.nodes))
