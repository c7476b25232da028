"""The faults of `mixed_check.py --outages`: whole operators, and whole zones of the anchor's members."""

import json
import shutil
import signal
import tomllib
from itertools import chain, cycle
from random import Random
from time import monotonic, sleep

from clients import call
from mixed_clients import Clients
from processes import START_S, Node, Office

OUTAGE_RELAYS = 96  # Half of them still give a safe plan.
PAST_CONFIRMATION_S = 45  # With no quorum and no anchor, mail stops within 35 s.


def take_away(nodes: list[Node], how: str) -> None:
    for node in nodes:
        node.send(signal.SIGSTOP if how == "paused" else signal.SIGKILL)


def bring_back(nodes: list[Node], how: str) -> None:
    for node in nodes:
        if how == "paused":
            node.send(signal.SIGCONT)
            continue
        node.stop()
        if how == "wiped":
            shutil.rmtree(node.folder / "data")
        node.start()


def can_lose_a_zone(member: Node) -> bool:
    outcome, answer = call(member, "GET", "/v1/status")
    return outcome[3] == 200 and bool(json.loads(answer)["group"]["zone_can_be_lost"])


def await_spare_zone(office: Office) -> None:
    give_up = monotonic() + START_S
    while not all(map(can_lose_a_zone, office.members)):
        if monotonic() > give_up:
            raise RuntimeError(f"{office.name} has no zone to spare")
        sleep(0.1)


def form_zones(office: Office) -> list[list[Node]]:
    zones = [office.members[first::3] for first in range(3)]
    for name, zone in zip("abc", zones, strict=True):
        for node in zone:
            number = tomllib.loads((node.folder / "member.toml").read_text())["member"]
            node.run("member", "zone", str(number), name, "--dir", node.folder)
    await_spare_zone(office)
    return zones


def strike_zones(zones: list[list[Node]], clients: Clients, random: Random) -> None:
    """Each goes soon after the office says that it can bear that."""
    for how in cycle(["wiped", "paused", "wiped", "killed"]):
        if clients.calm.wait(random.uniform(0, 4)):
            return
        start, zone = monotonic(), random.choice(zones)
        take_away(zone, how)
        sleep(random.uniform(1, 12))
        bring_back(zone, how)
        clients.note("fault", start, how=f"zone {how}", at=[str(node.folder) for node in zone])
        await_spare_zone(clients.office)


def strike_operators(relays: list[Node], clients: Clients, random: Random) -> None:
    operators = sorted({relay.operator for relay in relays})
    shorter = [(count, random.uniform(6, 14)) for count in random.sample(range(2, 7), 5)]
    ways = cycle(random.sample(["killed", "paused"], 2))
    for count, seconds in chain([(6, PAST_CONFIRMATION_S)], cycle(shorter)):
        if clients.calm.wait(random.uniform(2, 5)):
            return
        start, how, out = monotonic(), next(ways), random.sample(operators, count)
        nodes = [relay for relay in relays if relay.operator in out]
        take_away(nodes, how)
        clients.calm.wait(seconds)
        bring_back(nodes, how)
        clients.note("fault", start, how=f"{count} operators {how}")
