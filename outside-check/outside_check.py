#!/usr/bin/env python3
"""Holds the splitmesh binary to its promises from outside, under load and seeded faults. Exits 1 on a breach."""

import argparse
import shutil
import signal
import sys
import tempfile
import traceback
from collections import Counter
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from dataclasses import dataclass, fields, replace
from pathlib import Path
from threading import Event
from time import monotonic, sleep

from clients import DEFAULT_STREAM, LARGE, USUAL, Reader, Writer, audit, call, list_outbox, sample_ledgers
from facts import Facts
from faults import RelayFaults
from history import History, Report
from large_files import save_files, send_files
from office_faults import OfficeFaults
from processes import Network, Proxy, change_setting, running_network
from promises import is_breach, is_settled, judge
from upgrades import Rollout, Upgrades
from workers import workers_of

BUILT = Path(__file__).resolve().parent.parent / "target/release/splitmesh"
WRITERS_PER_OFFICE = WORKERS_PER_OFFICE = 2
DRAIN_S = 660  # The longest documented back-off, and a minute.


@dataclass
class Options:
    seed: int
    seconds: float
    drain_s: float
    binary: Path
    released: Path | None
    threads: int
    large: bool
    forks: bool
    cuts: bool
    twins: bool


def prepare(network: Network, options: Options) -> None:
    """Gives the nodes their binaries and settings, before any traffic."""
    changed = set()
    if options.released:
        # Each operator runs both versions, and an office links only to those of its own.
        by_operator = sorted(network.relays, key=lambda relay: relay.operator)
        for node in by_operator[::2]:
            node.binary = options.binary
            changed.add(node)
    if options.threads:
        for node in network.offices[:-1]:
            change_setting(node.folder, "threads", options.threads)
            changed.add(node)
    if options.cuts:
        for node in network.offices[1:3]:
            node.proxy = Proxy()
            change_setting(node.folder, "proxy", node.proxy.url)
            changed.add(node)
    for node in changed:
        node.stop(signal.SIGTERM)
        node.start()


def office_faults(network: Network, history: History, shelf: Path, options: Options) -> OfficeFaults:
    if options.released:
        rollout = Rollout(options.released, options.binary, options.seconds)
        return Upgrades(network.offices, history, options.seed, shelf, options.forks, rollout)
    return OfficeFaults(network.offices, history, options.seed, shelf, options.forks)


def settle(network: Network, drain_s: float) -> list[Report]:
    give_up = monotonic() + drain_s
    while True:
        outboxes = [list_outbox(office) for office in network.offices]
        if None in outboxes:
            raise RuntimeError("an office does not list its outbox: see its log")
        reports = [replace(report, final=True) for outbox in outboxes for report in outbox or []]
        if all(map(is_settled, reports)):
            return reports
        if monotonic() > give_up:
            for office in network.offices:
                _, status = call(office, "GET", "/v1/status")
                (office.folder.parent / "logs" / f"{office.name}.status").write_bytes(status)
            return reports
        sleep(1)


def play(network: Network, history: History, shelf: Path, options: Options) -> None:
    seed, names = options.seed, [office.name for office in network.offices]
    load = LARGE if options.large else USUAL
    load = replace(load, streams=DEFAULT_STREAM, released=True) if options.released else load
    writers = [
        Writer(f"{office.name}.{number}", office, names, history, seed, load)
        for office in network.offices
        for number in range(WRITERS_PER_OFFICE)
    ]
    offices = office_faults(network, history, shelf, options)
    offices.twins = options.twins
    offices.await_api(network.offices)
    readers = [Reader(office, history, seed, load) for office in network.offices]
    current = [] if options.released else readers
    workers = [worker for reader in current for worker in workers_of(reader, WORKERS_PER_OFFICE, seed)]
    relays = RelayFaults(network.relays, history, seed, network.offices)
    calm, done = Event(), Event()
    with ThreadPoolExecutor(len(writers) + len(workers) + 4 * len(names) + 2) as pool:
        try:
            reading = [pool.submit(run, calm, done) for run in [r.run for r in readers] + [w.run for w in workers]]
            reading += [pool.submit(save_files, reader.office, history, shelf, done) for reader in current]
            storm = [pool.submit(run, calm) for run in (offices.run, relays.run, *(writer.run for writer in writers))]
            storm += [pool.submit(sample_ledgers, office, history, calm) for office in network.offices]
            storm += [pool.submit(send_files, r.office, names, history, shelf, seed, calm) for r in current[:2]]
            wait(reading + storm, options.seconds, FIRST_EXCEPTION)
            calm.set()
            for task in storm:
                task.result()
            for relay in (relay for relay in network.relays if relay.binary != options.binary):
                relay.stop(signal.SIGTERM)
                relay.binary = options.binary
                relay.start()
            for writer in writers:
                writer.greet_everyone()
            start = monotonic()
            history.reports += settle(network, options.drain_s)
            print(f"the drain took {monotonic() - start:.0f} s")
            for office in network.offices:
                history.audits.append(replace(audit(office), final=True))
                office.check_ledgers(shelf / f"{office.name}.ledgers")
                offices.look_for_plain_text(office, office.folder / "data")
        finally:
            calm.set()
            done.set()
            for office in network.offices:
                office.gone = True
            offices.note_crashes(network.offices + network.relays)
        for task in reading:
            task.result()


def describe(history: History) -> None:
    """Shows what the run reached, so that a pass can be weighed."""
    messages = Facts(history).messages
    ends = Counter(
        " ".join(filter(None, [final.state, final.reason, "maybe_delivered" * final.maybe_delivered]))
        if (final := message.final)
        else "forgotten by a rolled-back sender"
        for message in messages
    )
    print(f"{len(messages)} messages, {sum(message.part.size for message in messages) >> 20} MiB: {dict(ends)}")
    print(f"marked redelivered: {sum(any(entry.redelivered for _, entry in m.shown) for m in messages)}")
    claimed, bulletins = sum(bool(m.claims) for m in messages), sum(bool(s.ids) for s in history.sends if s.bulletin)
    print(f"claimed: {claimed}, bulletins: {bulletins}, large files saved: {len(history.files_saved)}")
    print("faults:", dict(Counter(f"{fault.node.split('-')[0]} {fault.kind}" for fault in history.faults)))


def verdict(history: History) -> bool:
    describe(history)
    results = judge(history)
    for name, findings in results.items():
        breaches = sum(map(is_breach, findings))
        admitted = f", {len(findings) - breaches} admitted" if len(findings) > breaches else ""
        print(f"{name}: {f'{breaches} BREACHES' if breaches else 'ok'}{admitted}")
        for finding in sorted(findings, key=is_breach, reverse=True)[:5]:
            print(f"    {finding}")
    return not any(is_breach(finding) for findings in results.values() for finding in findings)


def absolute(path: str) -> Path:
    return Path(path).resolve()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60, help="how long the load and the faults last")
    parser.add_argument("--drain-s", type=float, default=DRAIN_S, help="the longest wait for all to settle")
    parser.add_argument("--binary", type=absolute, default=BUILT)
    parser.add_argument("--released", type=absolute, help="start on this binary of 0.2.0, and upgrade under traffic")
    parser.add_argument("--threads", type=int, default=0, help="the setting `threads`, for all offices but the last")
    parser.add_argument("--large", action="store_true", help="send many more large messages")
    parser.add_argument("--forks", action="store_true", help="also restore copies that a wipe or restore left behind")
    parser.add_argument("--cuts", action="store_true", help="put two offices behind proxies, and cut them off")
    parser.add_argument("--twins", action="store_true", help="also run a copy of an office beside it")
    parser.add_argument("--keep", action="store_true", help="keep the record and the logs after a pass too")
    parser.add_argument("--record", type=Path, help="run nothing, and judge this record.json")
    arguments = parser.parse_args()
    if arguments.record:
        return 0 if verdict(History.load(arguments.record)) else 1
    if not arguments.binary.is_file():
        parser.error(f"{arguments.binary} is missing: run `cargo build --release`, or give --binary")
    if arguments.released and not arguments.released.is_file():
        parser.error(f"{arguments.released} is missing")
    if arguments.released and (arguments.cuts or arguments.twins):
        parser.error("version 0.2.0 knows neither proxies nor twins")
    options = Options(**{field.name: getattr(arguments, field.name) for field in fields(Options)})

    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the nodes are stopped.
    out, history, finished = Path(tempfile.mkdtemp(prefix="outside-check-")), History(), True
    print(f"seed {arguments.seed}, in {out}", flush=True)
    try:
        binary = options.released or options.binary
        with running_network(binary, out) as network, tempfile.TemporaryDirectory(dir=out) as shelf:
            prepare(network, options)
            play(network, history, Path(shelf), options)
    except Exception:
        traceback.print_exc()
        finished = False
    history.save(out / "record.json")
    passed = finished and verdict(history)
    if passed and not arguments.keep:
        shutil.rmtree(out)
    print("passed" if passed else f"FAILED: the record and the logs are in {out}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
