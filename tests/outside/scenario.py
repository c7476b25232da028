"""One run: which offices play which part, their clients and faults, and the calm in which all must settle."""

import json
import signal
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, Future, ThreadPoolExecutor, wait
from contextlib import ExitStack
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from threading import Event
from time import monotonic, sleep

from clients import (
    CLASHING,
    FILES,
    LARGE,
    STREAMS,
    USUAL,
    Reader,
    Writer,
    call,
    last_audit,
    list_outbox,
    sample_ledgers,
)
from disks import has_plain_text, move_to_small_disk, residue
from faults import Faults, RelayFaults
from history import Fault, History, Report
from jammers import Jammers
from large_files import note_lost_files, save_files, send_files
from mailbox_faults import WHOLE_SHIFT_S, MailboxFaults, Shifts
from member_faults import MemberFaults
from members import Members
from office_faults import OfficeFaults
from parts import sweep_parts
from processes import Network, Node, Office, Proxy, change_setting
from promises import is_settled
from streams import FLOOD, PULSE, Stream
from upgrades import Rollout, Upgrades, upgrade_members
from watchers import churn_tokens, watch_backlog, watch_warnings
from workers import workers_of

PLAIN_OFFICES = 4
WRITERS_PER_OFFICE = WORKERS_PER_OFFICE = 2
ERASURE_S = 15
EMPTY_ROUNDS = 20  # A spare that has given way is in no count, and still awaits its receipt.
SMALL_DISK_MIB = 1024
LEAST_RATION = 4 << 20
RATION_S = 4 * WHOLE_SHIFT_S + 10  # A pair of shifts for the mail, and a pair for its receipt.
YEAR_S = 365 * 86400
# The largest batch still fits the outbox, and the largest message a mailbox. No recipient is left out of a bulletin.
TIGHT = {"memory_mb": 16, "history_mb": 1, "mailbox_mb_per_office": 12, "outbox_mb": 96, "outbox_messages": 400}
TIGHT |= {"outbox_mb_per_recipient": 96, "outbox_messages_per_recipient": 400}
Task = Callable[[Event], None]


@dataclass
class Options:
    seed: int
    seconds: float
    drain_s: float
    binary: Path
    released: Path | None
    jammers: Path | None
    churn: bool
    threads: int
    large: bool
    forks: bool
    cuts: bool
    twins: bool
    members: bool
    failover: bool
    full_disks: bool
    mailboxes: bool
    flood: bool
    tight: bool
    member_count: int
    strike: list[str]

    @property
    def groups(self) -> int:
        """How many offices have several members."""
        return 1 if self.failover else 2 * self.members

    @property
    def offices(self) -> int:
        return PLAIN_OFFICES + self.groups + 4 * self.mailboxes


def first_members(offices: list[Office]) -> list[Node]:
    return [office.members[0] for office in offices]


def holds_no_mail(office: Office) -> bool:
    outcome, answer = call(office, "GET", "/v1/status")
    return outcome[3] == 200 and json.loads(answer)["store"]["outbox_messages"] == 0


class Clients:
    """The load, on a network whose faults are someone else's business."""

    def __init__(self, offices: list[Office], history: History, options: Options) -> None:
        self.offices, self.history, self.options = offices, history, options
        self.calm, self.settled, self.done = Event(), Event(), Event()
        seed, names = options.seed, [office.name for office in offices]
        load = LARGE if options.large else USUAL
        self.writers = [
            Writer(f"{office.name}.{number}", office, names, history, seed, load)
            for office in offices
            for number in range(WRITERS_PER_OFFICE)
        ]
        readers = [Reader(office, history, seed) for office in offices]
        # Version 0.3 has no parts, and its claims count no attempts. The readers then take the jobs too.
        workers = [w for r in readers if not options.released for w in workers_of(r, WORKERS_PER_OFFICE, seed)]
        self.streams: list[Stream] = []
        self.rationed: set[str] = set()  # A quota passes only a part of their mail in each pair of shifts.
        self.until_calm: list[Task] = [writer.run for writer in self.writers]
        self.until_calm += [partial(sample_ledgers, office, history) for office in offices]
        self.until_calm += [partial(sweep_parts, office, history, seed) for office in offices if not options.released]
        self.until_settled: list[Task] = [partial(watch_backlog, office, history) for office in offices]
        self.until_done: list[Task] = [partial(reader.run, self.calm) for reader in readers]
        self.until_done += [partial(worker.run, self.calm) for worker in workers]
        self.until_done += [partial(watch_warnings, office, history) for office in offices]

    def add_streams(self, one: Office, other: Office, channel: str) -> None:
        for stream in Stream(one, other, channel, self.history), Stream(other, one, channel, self.history):
            self.streams.append(stream)
            self.until_calm.append(stream.write)
            self.until_done.append(stream.take)

    def play(self, at_calm: Callable[[], None]) -> None:
        stages = [(self.until_calm, self.calm), (self.until_settled, self.settled), (self.until_done, self.done)]
        with ThreadPoolExecutor(sum(len(tasks) for tasks, _ in stages) + len(self.writers)) as pool:
            storm, shifts, reading = ([pool.submit(task, stop) for task in tasks] for tasks, stop in stages)
            try:
                wait(storm + shifts + reading, self.options.seconds, FIRST_EXCEPTION)
                self.end(self.calm, storm, shifts + reading)
                at_calm()
                list(pool.map(Writer.greet_everyone, self.writers))
                start = monotonic()
                self.history.reports += self.settle()
                print(f"the drain took {monotonic() - start:.0f} s")
                self.end(self.settled, shifts, reading)
                ids = {report.id for report in self.history.reports}
                for office in self.offices:
                    self.history.audits += last_audit(office, ids)
                self.end(self.done, reading, [])
            finally:
                for _, stop in stages:
                    stop.set()
                for office in self.offices:
                    office.gone = True

    def end(self, stop: Event, tasks: list[Future[None]], others: list[Future[None]]) -> None:
        """A task that has failed may have left a node down, for which the rest would wait for ever."""
        stop.set()
        while True:
            is_over = not wait(tasks, 0.1).not_done
            for task in filter(Future.done, tasks + others):
                task.result()
            if is_over:
                return

    def outbox(self, office: Office) -> list[Report] | None:
        """Beside a flood, by channel: parsing all of it each second would starve the readers."""
        channels = sorted({channel for channel, _ in STREAMS} | {FILES, CLASHING})
        lists = [
            list_outbox(office, query) for query in ([f"?channel={c}" for c in channels] if self.streams else [""])
        ]
        return None if None in lists else [report for each in lists for report in each or []]

    def settle(self) -> list[Report]:
        """Each outbox is read until it has settled, which need not be at the same moment as the others."""
        give_up, fewest = monotonic() + self.options.drain_s, dict[str, int]()
        outboxes: dict[str, list[Report]] = {}
        unsettled, empty_for = self.offices, dict[str, int]()
        while unsettled or any(stream.read < stream.sent for stream in self.streams):
            if monotonic() > give_up:
                for office in self.offices:
                    print(f"{office.name}: {call(office, 'GET', '/v1/status')[1].decode()}")
                break
            sleep(1)
            empty_for = {o.name: empty_for.get(o.name, 0) + 1 for o in unsettled if holds_no_mail(o)}
            empty = [office for office in unsettled if empty_for.get(office.name, 0) >= EMPTY_ROUNDS]
            fresh = {office.name: rows for office in unsettled if (rows := self.outbox(office)) is not None}
            outboxes |= fresh
            for name in fresh.keys() & self.rationed:
                left = sum((row.size or 0) + 1 for row in fresh[name] if not is_settled(row))
                if left <= max(fewest.setdefault(name, left) - LEAST_RATION, 0) < fewest[name]:
                    fewest[name], give_up = left, max(give_up, monotonic() + RATION_S)
            for office in (office for office in empty if office.name in fresh):
                self.history.faults.append(Fault("emptied", office.name, monotonic(), monotonic()))
            done = [o for o in unsettled if o.name in fresh and (o in empty or all(map(is_settled, fresh[o.name])))]
            unsettled = [office for office in unsettled if office not in done]
        if len(outboxes) < len(self.offices):
            raise RuntimeError("an office does not list its outbox: see its log")
        return [replace(report, final=True) for outbox in outboxes.values() for report in outbox]


def visit(network: Network, history: History, options: Options) -> None:
    """Only the clients. Streams join the first office to each that has members."""
    clients = Clients(network.offices, history, options)
    for office in (office for office in network.offices[1:] if len(office.members) > 1):
        for channel in [PULSE] + [FLOOD] * options.flood:
            clients.add_streams(network.offices[0], office, channel)
    clients.play(lambda: None)


class Scenario:
    """Four plain offices, then those with members, then two mailboxes and two offices that keep different hours."""

    def __init__(self, network: Network, history: History, shelf: Path, options: Options) -> None:
        self.network, self.history, self.shelf, self.options = network, history, shelf, options
        self.plain, rest = network.offices[:PLAIN_OFFICES], network.offices[PLAIN_OFFICES:]
        self.groups, rest = rest[: options.groups], rest[options.groups :]
        self.hosts, self.shifts = rest[:2], rest[2:]
        self.mailboxes = [office.name for office in self.groups[:1] + self.hosts]
        self.hand = Faults(network.nodes, history, options.seed)
        self.rollout = options.released and Rollout(options.released, options.binary, options.seconds)

    def prepare(self) -> None:
        """Gives the nodes their binaries and settings, before any traffic."""
        options, plain, changed = self.options, first_members(self.plain), set()
        for node in plain[:-1] + first_members(self.groups[:1]) if options.threads else []:
            change_setting(node.folder, "threads", options.threads)
            changed.add(node)
        for node in plain[1:3] if options.cuts else []:
            node.proxy = Proxy()
            change_setting(node.folder, "proxy", node.proxy.url)
            changed.add(node)
        served = first_members(self.shifts + self.plain[1:] + self.groups[1:]) if options.mailboxes else []
        for number, node in enumerate(served):
            change_setting(node.folder, "mailbox", self.mailboxes[number % len(self.mailboxes)])
            self.hand.note("mailbox", node.name, monotonic())
            changed.add(node)
        for name in self.mailboxes if options.mailboxes else []:
            self.hand.note("holds_mail", name, monotonic())
        for office in self.network.offices if options.tight else []:
            for name, value in TIGHT.items():
                change_setting(office.members[0].folder, name, value)
            self.history.faults.append(Fault("tight", office.name, monotonic(), monotonic() + YEAR_S))
            changed.add(office.members[0])
        # That excuses lost mail, so only an office that is rolled back anyway has it.
        for node in plain[-1:] if options.tight else []:
            change_setting(node.folder, "spares_give_way", True)
            self.history.faults.append(Fault("drops_spares", node.name, monotonic(), monotonic() + YEAR_S))
        for node in changed:
            node.stop(signal.SIGTERM)
            node.start()

    def plain_faults(self, jammers: list[Node]) -> list[Task]:
        options, nodes, rollout = self.options, first_members(self.plain), self.rollout
        if rollout:
            offices: OfficeFaults = Upgrades(nodes, self.history, options.seed, self.shelf, options.forks, rollout)
        else:
            offices = OfficeFaults(nodes, self.history, options.seed, self.shelf, options.forks)
        offices.twins, offices.has_small_disk = options.twins, options.full_disks
        honest = [relay for relay in self.network.relays if relay not in jammers]
        relays = RelayFaults(honest, self.history, options.seed, self.network.offices)
        relays.churns, relays.spared = options.churn, jammers
        return [offices.run, relays.run]

    def add_jammers(self, clients: Clients, lab: Path) -> list[Node]:
        jammers = Jammers(self.network.relays, self.history, self.options.seed, lab)
        jammers.begin()
        clients.until_settled.append(jammers.run)
        return jammers.nodes

    def add_members(self, clients: Clients, groups: list[Members]) -> None:
        options = self.options
        for number, group in enumerate(groups):
            faults = MemberFaults(group, self.history, options.seed, self.shelf, options.member_count)
            deck = faults.of_several() * 2 * number + faults.of_one()
            forgets = bool(number) and options.forks
            deck += [faults.roll_back_all] * 4 * forgets
            deck = [getattr(faults, name) for name in options.strike] or deck
            prelude = partial(upgrade_members, faults, self.rollout) if self.rollout else None
            clients.until_calm.append(partial(faults.run, faults.deaths() if options.failover else deck, prelude))
            if forgets:
                continue
            clients.until_calm.append(partial(churn_tokens, group.office, self.history, options.seed))
            for peer in self.plain if options.failover else self.plain[:1]:
                clients.add_streams(peer, group.office, PULSE)
            if options.flood:
                clients.add_streams(self.plain[0], group.office, FLOOD)

    def add_mailboxes(self, clients: Clients) -> None:
        seed = self.options.seed
        shifts = Shifts(first_members(self.shifts), self.history, seed, self.shelf, self.options.forks, self.mailboxes)
        shifts.begin()
        pair = [office.name for office in self.shifts]
        for writer in (writer for writer in clients.writers if writer.office.name in pair):
            writer.favourites = pair * 4
        clients.rationed = set(pair if self.options.tight else [])
        clients.until_settled.append(partial(shifts.alternate, clients.calm))
        clients.until_calm.append(MailboxFaults(first_members(self.hosts), self.history, seed, self.shelf).run)

    def play(self, stack: ExitStack) -> None:
        options, history, offices = self.options, self.history, self.network.offices
        self.prepare()
        disk_mib = SMALL_DISK_MIB if options.full_disks else None
        if disk_mib:
            move_to_small_disk(self.plain[1].members[0], disk_mib, stack)
        groups = [Members(office, stack, disk_mib, options.cuts) for office in self.groups]
        self.hand.await_api(first_members(offices))
        clients = Clients(offices, history, options)
        jammers = self.add_jammers(clients, options.jammers) if options.jammers else []
        clients.until_calm += [] if options.failover else self.plain_faults(jammers)
        self.add_members(clients, groups)
        if options.mailboxes:
            self.add_mailboxes(clients)
        if options.flood and not groups:
            clients.add_streams(self.plain[0], self.plain[1], FLOOD)
        if not options.released:
            names, senders = [office.name for office in offices], self.plain[:2] + self.groups[:1]
            clients.until_calm += [partial(send_files, o, names, history, self.shelf, options.seed) for o in senders]
            clients.until_settled.append(partial(note_lost_files, offices, history, clients.calm))
            clients.until_calm.append(partial(churn_tokens, self.plain[1], history, options.seed))
            # An office with members has two people who save, most often at different members.
            for number, office in enumerate(offices + self.groups):
                clients.until_done.append(partial(save_files, office, history, self.shelf / f"{number}.saved"))
        try:
            clients.play(self.upgrade_relays)
            rolled_back = {fault.node for fault in history.faults if fault.kind == "rollback"}
            for office in offices:
                office.any_member.check_ledgers(
                    office, self.shelf / f"{office.name}.ledgers", office.name in rolled_back
                )
                self.search_disks(office)
        finally:
            self.hand.note_crashes(self.network.nodes)

    def upgrade_relays(self) -> None:
        for relay in (relay for relay in self.network.relays if relay.binary != self.options.binary):
            relay.stop(signal.SIGTERM)
            relay.binary = self.options.binary
            relay.start()

    def search_disks(self, office: Office) -> None:
        """Members keep scoped tokens beside the bodies, so those are revoked first."""
        node = office.any_member
        for line in node.run("token", "list", "--dir", node.folder, "--json").splitlines():
            node.run("token", "revoke", "--dir", node.folder, json.loads(line)["name"])
        for node in (node for node in office.members if has_plain_text(node.folder / "data")):
            self.hand.note("plain_text", node.name, monotonic())
        give_up = monotonic() + ERASURE_S
        while left := [(node, what) for node in office.members for what in residue(node.folder / "data")]:
            if monotonic() > give_up:
                break
            sleep(0.5)
        store = json.loads(call(office, "GET", "/v1/status")[1])["store"]
        if left and store["outbox_messages"] + store["inbox_messages"]:
            print(f"{office.name} still holds mail, so its erasure is not checked: {store}")
            return
        for node, what in left:
            self.hand.note("residue", f"{node.name} {what}", monotonic())
