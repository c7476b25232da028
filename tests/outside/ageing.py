#!/usr/bin/env python3
"""Runs offices on small disks through many times their size of mail, with members, a mailbox, churn and restarts.

Memory, open files, disk and waits must end where they were after a sixth of the run. It mounts a tmpfs for each
disk, so start it with `unshare -Urm`. Exits 1 on a breach.
"""

import argparse
import json
import shutil
import signal
import sys
import tempfile
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict
from functools import partial
from pathlib import Path
from threading import Event
from time import monotonic, sleep

from clients import call
from disks import move_to_small_disk
from faults import Faults, RelayFaults
from history import History
from member_faults import MemberFaults
from members import Members
from processes import BUILT, Network, change_setting, running_network
from promises import NEVER_WARRANTED
from steady_mail import Tally, read_steadily, send_steadily
from watchers import watch_warnings
from wear import MIB, Sample, growth, sample, slowing, summary

OFFICES = 6
SAMPLE_S, FAULT_GAP_S = 2, 40
SHIFT_S = (40, 20)  # On, and off.
LONGEST_PAUSE_S = 120
CHURNED = 12  # The other relays run from start to end, and are measured.


class Ageing:
    """Two offices and a mailbox are never stopped. One restarts, one keeps shifts, and one has three members."""

    def __init__(self, network: Network, stack: ExitStack, arguments: argparse.Namespace) -> None:
        self.network, self.arguments, self.history, self.tally = network, arguments, History(), Tally()
        self.faults, self.samples = Faults(network.nodes, self.history, arguments.seed), list[Sample]()
        *plain, group = network.offices
        self.steady = [office.name for office in [*plain[:3], group]]
        self.restarting, self.on_shifts = (office.members[0] for office in plain[3:])
        change_setting(self.on_shifts.folder, "mailbox", plain[2].name)
        for node in (office.members[0] for office in plain):
            move_to_small_disk(node, arguments.disk_mib, stack)
        members = Members(group, stack, arguments.disk_mib, cuts=False)
        self.members = MemberFaults(members, self.history, arguments.seed, group.members[0].home)
        self.faults.await_api([office.members[0] for office in network.offices])
        self.members.grow()
        self.sent_by: dict[float, dict[str, int]] = {}
        self.start = self.end = monotonic()

    def restart(self, number: signal.Signals) -> None:
        self.faults.take_down([self.restarting], number)
        self.faults.resume([self.restarting])

    def restart_a_member(self, number: signal.Signals) -> None:
        """The first is spared, so that it can age."""
        victim = self.faults.random.choice(self.members.nodes[1:])
        self.members.take_down([victim], number)
        self.members.bring_up([victim], 3)
        self.members.group.await_health()

    def keep_shifts(self, stop: Event) -> None:
        while not stop.wait(SHIFT_S[0]):
            self.faults.take_down([self.on_shifts], signal.SIGTERM)
            stop.wait(SHIFT_S[1])
            self.faults.resume([self.on_shifts])

    def watch(self, tasks: list[Future[None]], is_over: Callable[[], bool]) -> None:
        """Ends early on a breach, and when an office has read nothing for too long while mail waits."""
        offices, read, read_at = self.network.offices, dict[str, int](), dict[str, float]()
        while not is_over() and not self.tally.breaches:
            sleep(SAMPLE_S)
            for task in filter(Future.done, tasks):
                task.result()
            self.samples += [each for office in offices for node in office.members for each in sample(node, True)]
            self.samples += [each for relay in self.network.relays[CHURNED:] for each in sample(relay, False)]
            self.sent_by[monotonic()] = dict(self.tally.messages_sent)
            for office in offices:
                if read.get(office.name) != self.tally.bytes_read[office.name] or not self.tally.unread(office.name):
                    read[office.name], read_at[office.name] = self.tally.bytes_read[office.name], monotonic()
                elif monotonic() > read_at[office.name] + LONGEST_PAUSE_S:
                    self.tally.breaches.append(f"mail stopped at {office.name}, after {read[office.name] >> 20} MiB")

    def tell_progress(self, stop: Event) -> None:
        """So that a run which is heading for a breach can be ended early."""
        since = self.start
        while not stop.wait(self.arguments.minutes * 60 / 12):
            recent = [each for each in self.samples if each.at > since and not each.node.startswith("relay")]
            waits = [wait for at, wait, *ends in self.tally.waits[:] if at > since and set(ends) <= set(self.steady)]
            since = monotonic()
            print(f"minute {(since - self.start) / 60:.0f}: {summary(recent, waits)}", flush=True)

    def play(self) -> None:
        arguments, offices, calm, done = self.arguments, self.network.offices, Event(), Event()
        # More than is asked for, since each recipient is drawn at random.
        rate = (arguments.passes * 1.1 + 0.25) * arguments.disk_mib * MIB / (arguments.minutes * 60)
        restarts = [self.restart, self.restart_a_member]
        deck: list[Callable[[], None]] = [partial(f, n) for f in restarts for n in (signal.SIGKILL, signal.SIGTERM)]
        storm: list[Callable[[Event], None]] = [self.keep_shifts, self.tell_progress]
        storm.append(partial(self.faults.play, deck, FAULT_GAP_S))
        churn = RelayFaults(self.network.relays[:CHURNED], self.history, arguments.seed, offices)
        storm.append(partial(churn.play, [churn.replace_one], FAULT_GAP_S))
        for office in offices:
            peers = [peer.name for peer in offices if peer is not office]
            storm.append(partial(send_steadily, office, peers, rate, self.tally, arguments.seed))
        reading = [partial(read_steadily, office, self.tally) for office in offices]
        reading += [partial(watch_warnings, office, self.history) for office in offices]
        with ThreadPoolExecutor(len(storm) + len(reading)) as pool:
            self.start = monotonic()
            loads = [pool.submit(task, calm) for task in storm]
            tasks = loads + [pool.submit(task, done) for task in reading]
            try:
                self.watch(tasks, lambda: monotonic() > self.start + arguments.minutes * 60)
                self.end = monotonic()
                calm.set()
                self.watch(tasks, lambda: all(map(Future.done, loads)) and not self.tally.unread())
                for office in offices if self.tally.breaches else []:
                    status = json.loads(call(office, "GET", "/v1/status")[1] or "{}")
                    print(office.name, [status.get(name) for name in ("why_not", "undelivered", "store", "warnings")])
            finally:
                calm.set()
                done.set()
                for office in offices:
                    office.gone = True
        self.faults.note_crashes(self.network.nodes)

    def findings(self) -> Iterator[tuple[str, bool]]:
        tally, length = self.tally, self.end - self.start
        yield from ((breach, False) for breach in tally.breaches[:10])
        yield from ((f"{f.node} died by itself", False) for f in self.history.faults if f.kind == "crash")
        alerts = (alert for alert in self.history.alerts if alert.kind in NEVER_WARRANTED)
        yield from ((f"{alert.office} warned: {alert.message}", False) for alert in alerts)
        longest = max((wait for _, wait, *_ in tally.waits), default=0)
        yield f"{len(tally.waits)} messages read, {tally.unread()} unread", not tally.unread()
        yield f"the longest wait was {longest:.0f} s", longest <= LONGEST_PAUSE_S
        for office in self.network.offices:
            passes = tally.bytes_read[office.name] / MIB / self.arguments.disk_mib
            yield f"{office.name} read {passes:.1f} times its disk", passes >= self.arguments.passes
        early, late = ((end - length / 12, end) for end in (self.start + length * 5 / 24, self.end))
        before, after = (self.sent_by[min(self.sent_by, key=lambda at: abs(at - end))] for end in (early[0], late[1]))
        sent_between = {name: count - before.get(name, 0) for name, count in after.items()}
        # Those that restart are measured only for their disks, since a start hides all else.
        fresh = [self.restarting.name, self.on_shifts.name, *(node.name for node in self.members.nodes[1:])]
        samples = [each for each in self.samples if each.node not in fresh or each.measure == "disk"]
        lines = list(growth(samples, early, late, sent_between))
        yield from (line for line in lines if not line[1] or not line[0].startswith("relay") or "relay-72 " in line[0])
        steady = [(at, wait) for at, wait, *ends in tally.waits if set(ends) <= set(self.steady)]
        yield from slowing(steady, early, late)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--passes", type=float, default=20, help="how many times its disk each office must read")
    parser.add_argument("--disk-mib", type=int, default=256)
    parser.add_argument("--binary", type=lambda path: Path(path).resolve(), default=BUILT)
    arguments = parser.parse_args()
    if not arguments.binary.is_file():
        parser.error(f"{arguments.binary} is missing: run `cargo build --release`, or give --binary")

    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the nodes are stopped.
    out, findings = Path(tempfile.mkdtemp(prefix="ageing-")), [("the run did not finish", False)]
    print(f"seed {arguments.seed}, in {out}", flush=True)
    try:
        with ExitStack() as stack:
            run = Ageing(stack.enter_context(running_network(arguments.binary, out, OFFICES)), stack, arguments)
            run.play()
            (out / "samples.json").write_text(json.dumps([asdict(each) for each in run.samples]))
            (out / "waits.json").write_text(json.dumps(run.tally.waits))
            findings = list(run.findings())
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
    for line, is_good in findings:
        print(line if is_good else f"BREACH: {line}")
    passed = all(is_good for _, is_good in findings)
    if passed:
        shutil.rmtree(out)
    print("passed" if passed else f"FAILED: the samples and the logs are in {out}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
