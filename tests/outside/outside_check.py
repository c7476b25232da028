#!/usr/bin/env python3
"""Holds the splitmesh binary to its promises from outside, under load and seeded faults. Exits 1 on a breach."""

import argparse
import shutil
import signal
import sys
import tempfile
import traceback
from collections import Counter
from contextlib import ExitStack
from dataclasses import fields
from pathlib import Path

from clients import MAX_BODY
from facts import Facts
from history import History
from processes import BUILT, read_nodes, running_network
from promises import added_waits, is_breach, judge
from scenario import Options, Scenario, visit
from waits import clear_waits

DRAIN_S = 660  # The longest documented back-off, and a minute.
FAILOVER_S = 3
NOT_WITH_UPGRADES = ("failover", "mailboxes", "jammers", "churn")


def describe(history: History) -> None:
    """Shows what the run reached, so that a pass can be weighed."""
    facts = Facts(history)
    messages = facts.messages
    ends = Counter(
        " ".join(filter(None, [final.state, final.reason, "maybe_delivered" * final.maybe_delivered]))
        if (final := message.final)
        else "forgotten by a rolled-back sender"
        for message in messages
    )
    print(f"{len(messages)} messages, {sum(message.part.size for message in messages) >> 20} MiB: {dict(ends)}")
    print(f"marked redelivered: {sum(any(entry.redelivered for _, entry in m.shown) for m in messages)}")
    read = [message.part for message in messages if message.was_read]
    by_priority, largest = dict(Counter(part.priority for part in read)), sum(part.size == MAX_BODY for part in read)
    print(f"read: {by_priority}, of which {largest} had the full {MAX_BODY >> 20} MiB")
    claimed, bulletins = sum(bool(m.claims) for m in messages), sum(bool(s.ids) for s in history.sends if s.bulletin)
    print(f"claimed: {claimed}, bulletins: {bulletins}, large files saved: {len(history.files_saved)}")
    held = sum(any(report.state == "held" for report in message.reports) for message in messages)
    print(f"seen held: {held}, in streams: {sum(each.count for each in history.streamed)}")
    kinds = (f"{'member' if '#' in fault.node else fault.node.split('-')[0]} {fault.kind}" for fault in history.faults)
    print("faults:", dict(sorted(Counter(kinds).items())))
    clear = sorted(wait for wait, _ in clear_waits(facts)) or [0]
    print(f"waits with nothing in their way: p99 {clear[len(clear) * 99 // 100]:.1f} s, longest {clear[-1]:.1f} s")
    longest = {fault.kind: round(wait, 1) for wait, fault in sorted(added_waits(facts), key=lambda each: each[0])}
    if longest:
        print("the longest added wait in seconds, whatever else failed meanwhile:", dict(sorted(longest.items())))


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
    parser.add_argument("--released", type=absolute, help="start on this binary of 0.3, and upgrade under traffic")
    parser.add_argument("--jammers", type=absolute, metavar="LAB", help="make six relays jam, with this splitmesh-lab")
    parser.add_argument("--churn", action="store_true", help="also replace relays by machines with new keys")
    parser.add_argument("--threads", type=int, default=0, help="the setting `threads`, for all offices but the last")
    parser.add_argument("--large", action="store_true", help="send many more large messages")
    parser.add_argument("--forks", action="store_true", help="also restore copies that a wipe or restore left behind")
    parser.add_argument("--cuts", action="store_true", help="put two offices behind proxies, and cut them off")
    parser.add_argument("--twins", action="store_true", help="also run a copy of an office beside it")
    parser.add_argument("--members", action="store_true", help="add two offices of several members, and fail those")
    parser.add_argument("--member-count", type=int, choices=range(3, 9), default=3, help="how many members each has")
    parser.add_argument("--strike", action="append", default=[], help="strike members only with this fault; repeatable")
    parser.add_argument("--tight", action="store_true", help="shrink the offices' memory, outboxes and quotas")
    parser.add_argument("--most-wait-s", type=float, default=60, help="the longest wait with nothing in its way")
    parser.add_argument("--full-disks", action="store_true", help="also fill offices' disks: needs `unshare -Urm`")
    parser.add_argument("--failover", action="store_true", help="only let members die, and time the added wait")
    parser.add_argument(
        "--mailboxes", action="store_true", help="add mailboxes, and offices that are never on together"
    )
    parser.add_argument(
        "--flood", action="store_true", help="also send up to 2,000 messages of 4 KB a second, each way"
    )
    parser.add_argument("--nodes", type=absolute, help="only be the clients of the running network in this nodes.json")
    parser.add_argument("--faults", type=Path, help="with --record: the faults that were struck during such a run")
    parser.add_argument("--keep", action="store_true", help="keep the record and the logs after a pass too")
    parser.add_argument("--record", type=Path, help="run nothing, and judge this record.json")
    arguments = parser.parse_args()
    if arguments.record:
        history = History.load(arguments.record)
        if arguments.faults:
            history.add_faults(arguments.faults)
        return 0 if verdict(history) else 1
    if not arguments.nodes and not arguments.binary.is_file():
        parser.error(f"{arguments.binary} is missing: run `cargo build --release`, or give --binary")
    if arguments.released and not arguments.released.is_file():
        parser.error(f"{arguments.released} is missing")
    if arguments.released and any(vars(arguments)[name] for name in NOT_WITH_UPGRADES):
        parser.error(f"--released goes with none of: {', '.join(NOT_WITH_UPGRADES)}")
    options = Options(**{field.name: getattr(arguments, field.name) for field in fields(Options)})

    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the nodes are stopped.
    out, history, finished = Path(tempfile.mkdtemp(prefix="outside-check-")), History(), True
    print(f"seed {arguments.seed}, in {out}", flush=True)
    history.most_added_wait_s = FAILOVER_S if options.failover else None
    history.most_wait_s = arguments.most_wait_s
    try:
        if arguments.nodes:
            visit(read_nodes(options.binary, arguments.nodes), history, options)
        else:
            with ExitStack() as stack:
                shelf = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=out)))
                network = stack.enter_context(running_network(options.released or options.binary, out, options.offices))
                Scenario(network, history, shelf, options).play(stack)
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
        finished = False
    history.save(out / "record.json")
    if arguments.nodes:
        print(f"judge it with --record {out / 'record.json'} --faults FILE")
        return 0 if finished else 1
    passed = finished and verdict(history)
    if passed and not arguments.keep:
        shutil.rmtree(out)
    print("passed" if passed else f"FAILED: the record and the logs are in {out}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
