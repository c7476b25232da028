#!/usr/bin/env python3
"""Keyed claims, large files, cancels, rejections and short deadlines, while nodes fail. Exits 1 on a breach."""

import argparse
import json
import shutil
import signal
import sys
import tempfile
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random
from threading import Event
from time import monotonic, sleep

from clients import call
from disks import residue
from mixed_clients import MIB, Clients
from mixed_outages import OUTAGE_RELAYS, form_zones, strike_operators, strike_zones
from mixed_promises import Record, Row, planted, stalls
from processes import BUILT, RELAYS, Network, Node, Office, change_setting, running_network

WORKERS, DRAIN_S, ERASURE_S = 4, 240, 15


def holds_within(seconds: float, check: Callable[[], bool]) -> bool:
    give_up = monotonic() + seconds
    while not (holds := check()) and monotonic() < give_up:
        sleep(0.1)
    return holds


def serves(office: Office) -> bool:
    return all(call(it, "GET", "/healthz")[0][3] == 200 for it in office.members)


def strike(nodes: list[Node], random: Random) -> str:
    how = random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
    for node in nodes:
        node.send(how)
    sleep(random.uniform(0.2, 7 if how == signal.SIGSTOP else 3))
    for node in nodes:
        if how == signal.SIGSTOP:
            node.send(signal.SIGCONT)
        else:
            node.stop(how)
            node.start()
    return how.name


def strike_office(clients: Clients, random: Random) -> None:
    office = clients.office
    while not clients.calm.wait(random.uniform(2, 6 if office.members[1:] else 14)):
        start, nodes = monotonic(), office.members if random.random() < 0.1 else [random.choice(office.members)]
        how = strike(nodes, random)
        if not holds_within(120, partial(serves, office)):
            clients.note("odd", start, what=f"it does not serve after {how}")
        is_whole = nodes == office.members
        kind = "restart" if is_whole and how != "SIGSTOP" else "fault"
        clients.note(
            kind, start, how=f"{'office' if is_whole else 'member'} {how}", at=[str(it.folder) for it in nodes]
        )


def strike_relays(relays: list[Node], clients: Clients, random: Random) -> None:
    while not clients.calm.wait(random.uniform(2, 8)):
        start, operator = monotonic(), random.choice(relays).operator
        nodes = random.choice([random.sample(relays, 8), [relay for relay in relays if relay.operator == operator]])
        clients.note("fault", start, how=f"relays {strike(nodes, random)}")


def leftovers(office: Office) -> list[str]:
    store = json.loads(call(office, "GET", "/v1/status")[1])["store"]
    counted = [
        f"{name} is {store[name]}" for name in ("outbox_messages", "inbox_messages", "inbox_bytes") if store[name]
    ]
    return counted + [f"{node.folder.name} has {it}" for node in office.members for it in residue(node.folder / "data")]


def audit(clients: Clients) -> None:
    start, node = monotonic(), clients.office.any_member
    try:
        export = node.home / f"{node.name}.ledgers"
        clients.note("audit", start, **node.check_ledgers(clients.office, export, was_rolled_back=False))
    except RuntimeError as error:
        clients.note("odd", start, what=str(error))


def play(network: Network, rows: list[Row], seed: int, seconds: float, outages: bool, extras: bool) -> None:
    calm, done, names = Event(), Event(), [office.name for office in network.offices]
    everyone = [Clients(office, names + names[:1], rows, calm, done) for office in network.offices]
    for clients in everyone:
        clients.has_extras = extras
    zones = form_zones(network.offices[0]) if outages else []
    with ThreadPoolExecutor(64) as pool:
        at_relays = strike_operators if outages else strike_relays
        until_calm = [pool.submit(at_relays, network.relays, everyone[0], Random(seed))]
        if outages:
            until_calm.append(pool.submit(strike_zones, zones, everyone[0], Random(f"{seed} zones")))
        until_done: list[Future[None]] = []
        for clients in everyone:
            own = f"{seed} {clients.office.name}"
            until_calm += [pool.submit(clients.write, name, name == "f", Random(own + name)) for name in "abf"]
            if not outages:
                until_calm.append(pool.submit(strike_office, clients, Random(own)))
            until_done += [pool.submit(clients.work, Random(f"{own} {number}")) for number in range(WORKERS)]
            until_done += [pool.submit(clients.watch), pool.submit(clients.cancel)]
        try:
            sleep(seconds)
            calm.set()
            for job in until_calm:
                job.result(DRAIN_S)
            start = monotonic()
            holds_within(DRAIN_S, lambda: not any(each.open or each.to_cancel for each in everyone))
            print(f"the drain took {monotonic() - start:.0f} s")
            for clients in everyone:
                for id in [id for id, send in Record(rows).sent.items() if send["office"] == clients.office.name]:
                    clients.report(id)
                holds_within(ERASURE_S, partial(lambda office: not leftovers(office), clients.office))
                for what in leftovers(clients.office):
                    clients.note("odd", start, what=what)
                audit(clients)
            for node in (node for node in network.nodes if node.has_exited()):
                everyone[0].note("odd", start, what=f"{node.folder.name} has died by itself")
        finally:
            calm.set()
            done.set()
    for error in (job.exception() for job in until_done):
        if error and not isinstance(error, InterruptedError):
            raise error


def verdict(rows: list[Row]) -> bool:
    record = Record(rows)
    for title, is_file in (("notes", False), ("files", True)):
        sent = {id: send for id, send in record.sent.items() if (send["size"] > MIB) == is_file}
        ends = Counter(it["reason"] if it["state"] == "failed" else it["state"] for it in map(record.final, sent))
        print(f"{len(sent)} {title}, {sum(send['size'] for send in sent.values()) // MIB} MiB: {dict(ends)}")
    print(
        "rows:", dict(Counter(row["kind"] for row in rows)), "by tus:", sum(it["by_tus"] for it in record.all["send"])
    )
    print("seen held:", len({row["id"] for row in record.all["report"] if row["state"] == "held"}))
    print("faults:", dict(Counter(row["how"] for row in record.all["fault"] + record.all["restart"])))
    print("audited:", {it: sum(row[it] for row in record.all["audit"]) for it in ("ledgers", "rescues")})
    for (sender, recipient), (seconds, end) in sorted(stalls(record).items()):
        print(f"the longest stall from {sender} to {recipient}: {seconds:.1f} s, until {end:.1f}")
    passed = True
    for check, row in planted(record):
        breaches = list(check(record))
        is_caught = len(list(check(Record([*rows, row])))) > len(breaches)
        print(f"{check.__name__}: {len(breaches)} breaches; the planted one is {'caught' if is_caught else 'MISSED'}")
        for breach in breaches[:5]:
            print(f"    {breach}")
        passed &= is_caught and not breaches
    return passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=90, help="how long the load and the faults last")
    parser.add_argument("--binary", type=lambda path: Path(path).resolve(), default=BUILT)
    parser.add_argument("--mailboxes", action="store_true", help="make the first office the others' mailbox")
    parser.add_argument("--outages", action="store_true", help="strike only whole operators, and the anchor's zones")
    parser.add_argument("--extras", action="store_true", help="send fields of one's own, and compress most mail")
    parser.add_argument("--threads", type=int, help="the first office's `threads`")
    parser.add_argument("--keep", action="store_true", help="keep the record and the logs after a pass too")
    parser.add_argument("--record", type=Path, help="run nothing, and judge this record.json")
    arguments = parser.parse_args()
    if arguments.record:
        return 0 if verdict(json.loads(arguments.record.read_text())) else 1
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the nodes are stopped.
    out, rows = Path(tempfile.mkdtemp(prefix="mixed-check-")), list[Row]()
    print(f"seed {arguments.seed}, in {out}", flush=True)
    relays, members = (OUTAGE_RELAYS, 6) if arguments.outages else (RELAYS, 3)
    try:
        with running_network(arguments.binary, out, offices=3, relays=relays, members=members) as network:
            for node in (office.any_member for office in network.offices[1:] if arguments.mailboxes):
                node.stop(signal.SIGTERM)
                change_setting(node.folder, "mailbox", network.offices[0].name)
                node.start()
            for node in network.offices[0].members if arguments.threads else []:
                node.stop(signal.SIGTERM)
                change_setting(node.folder, "threads", arguments.threads)
                node.start()
                if not holds_within(120, partial(serves, network.offices[0])):
                    raise RuntimeError(f"{node.folder.name} does not serve with its new setting")
            play(network, rows, arguments.seed, arguments.seconds, arguments.outages, arguments.extras)
    finally:
        (out / "record.json").write_text(json.dumps(rows))
    passed = verdict(rows)
    if passed and not arguments.keep:
        shutil.rmtree(out)
    print("passed" if passed else f"FAILED: the record and the logs are in {out}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
