#!/usr/bin/env python3
"""Write a workload that differs from the mission's in one way."""

import argparse
import itertools
import math
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import mission
from mission import Office, Row

STRAGGLE_MS = 600_000
REJOIN_MS = 20_000
RESTARTS = 12
RESTART_MS = 4_000


@dataclass
class Draft:
    """The mission's workload, for a variant to change."""

    args: argparse.Namespace
    rng: random.Random
    relays: list[Row]
    offices: list[Office]
    traffic: list[Row]
    faults: list[Row]

    @property
    def end_ms(self) -> int:
        return round(float(self.args.seconds) * 1000)

    def last_action(self) -> Row:
        """Changes nothing, and makes a run last to the end."""
        return (self.end_ms, "heal", self.offices[0].name, "")

    def untouched_relays(self) -> list[Row]:
        return [relay for relay in self.relays if all(relay[0] != fault[2] for fault in self.faults)]

    def interrupt(self, actions: tuple[str, str], names: list[str], at_s: int, for_s: int) -> None:
        """Does the first action to each of `names`, and undoes it with the second."""
        for at, action in zip([at_s, at_s + for_s], actions, strict=True):
            self.faults += [(at * 1000, action, name, "") for name in names]

    def size(self) -> int:
        return min(max(round(self.rng.lognormvariate(math.log(32_768), 1.5)), 4_096), 2_097_152)

    def arrivals(self, per_second: float) -> Iterator[int]:
        times = itertools.accumulate(self.rng.expovariate(per_second) * 1000 for _ in itertools.count())
        return (round(at) for at in itertools.takewhile(lambda at: at < self.end_ms, times))


def plain(draft: Draft) -> None:
    """The mission itself, for --churn 1, or for --no-faults to measure what jammers and churn add."""


def mass_loss(draft: Draft) -> None:
    """A twelfth of the relays (50 of 600) leave at once, and are replaced 20 s later."""
    at = draft.end_ms * 2 // 5
    for name, operator, region, rate in draft.rng.sample(draft.untouched_relays(), len(draft.relays) // 12):
        draft.faults += [
            (at, "leave", name, ""),
            (at + REJOIN_MS, "join", f"{name}-next", f"{operator} {region} {rate}"),
        ]


def silent_tenth(draft: Draft) -> None:
    """A tenth of the relays, over all operators, fall silent a third of the way in, for good."""
    for name, *_ in draft.rng.sample(draft.untouched_relays(), len(draft.relays) // 10):
        draft.faults.append((draft.end_ms // 3, "cut", name, ""))


def power_cuts(draft: Draft) -> None:
    """Six kills for 4 s in 100 s: some offices, some relays, all offices, some again, all relays, everything."""
    offices, relays = [office.name for office in draft.offices], [relay[0] for relay in draft.untouched_relays()]
    struck = [offices[::8], relays[::8], offices, offices[1::8], relays, offices + relays]
    for at_s, names in zip([10, 28, 46, 56, 78, 100], struck, strict=True):
        draft.interrupt(("kill", "start"), names, at_s, 4)


def partitions(draft: Draft) -> None:
    """Five cuts of 10 to 15 s in 130 s: two operators, half of all nodes, some offices, some relays, all relays."""
    offices, relays = [office.name for office in draft.offices], [relay[0] for relay in draft.untouched_relays()]
    struck = [["op-00", "op-01"], offices[1::2] + relays[::2], offices[::6], relays[::3], relays]
    for at_s, for_s, names in zip([10, 38, 64, 88, 114], [15, 12, 10, 12, 15], struck, strict=True):
        draft.interrupt(("cut", "heal"), names, at_s, for_s)


def retries(draft: Draft) -> None:
    """Half the operators swallow all they carry while the sender restarts 12 times, once from a backup."""
    draft.offices = [replace(office, up=1000, down=1000) for office in draft.offices[:2]]
    sender, recipient = (office.name for office in draft.offices)
    start = 2_000
    # The first message opens the conversation, so that the rest are keyed before anyone suspects a relay.
    draft.traffic = [(0, sender, recipient, 4_096)] + [(start + 20, sender, recipient, 4_096) for _ in range(8)]
    swallowing = [name for name, operator, _, _ in draft.relays if int(operator.removeprefix("op-")) % 2]
    draft.faults = [(start, "drop", name, "1") for name in swallowing]
    draft.faults.append((start + RESTART_MS // 2, "snapshot", sender, ""))
    for restart in range(1, RESTARTS + 1):
        actions = ["restore"] if restart == RESTARTS // 2 else ["kill", "start"]
        draft.faults += [(start + restart * RESTART_MS, action, sender, "") for action in actions]
    draft.faults += [(start + (RESTARTS + 1) * RESTART_MS, "honest", name, "") for name in swallowing]


def headquarters(draft: Draft) -> None:
    """The mission's rate, with every other office writing to headquarters alone."""
    rate = draft.args.load * len(draft.offices) * mission.MESSAGES_PER_OFFICE_HOUR / 3600
    hq, *others = (office.name for office in draft.offices)
    draft.traffic = [(at, draft.rng.choice(others), hq, draft.size()) for at in draft.arrivals(rate)]


def hub_part(draft: Draft) -> None:
    """Only the mission's messages from and to headquarters. With fewer --offices, raise --load to match."""
    draft.traffic = [row for row in draft.traffic if draft.offices[0].name in row[1:3]]


def stragglers(draft: Draft) -> None:
    """As `headquarters`, with six jammers that hold shares for 10 minutes. Compare it with --no-faults."""
    headquarters(draft)
    draft.faults = [(0, "hold", relay[0], STRAGGLE_MS) for relay in draft.rng.sample(draft.relays, 6)]


def roll_call(draft: Draft) -> None:
    """On top of the mission, every office writes --bytes to headquarters within one second."""
    hq, *others = (office.name for office in draft.offices)
    draft.traffic += [(draft.end_ms // 2 + draft.rng.randrange(1000), name, hq, draft.args.bytes) for name in others]


def bulletin(draft: Draft) -> None:
    """On top of the mission, headquarters writes --bytes to every office at once."""
    hq, *others = (office.name for office in draft.offices)
    draft.traffic += [(draft.end_ms // 2, hq, name, draft.args.bytes) for name in others]


def bursts(draft: Draft) -> None:
    """The mission's messages, with those of every 10 s falling due in its first two."""
    draft.traffic = [(at - at % 10_000 + at % 10_000 // 5, *rest) for at, *rest in draft.traffic]


def one_pair(draft: Draft) -> None:
    """Two offices on 1 Gbit/s links, one sending --rate messages a second, with no faults."""
    draft.offices = [replace(office, up=1000, down=1000) for office in draft.offices[:2]]
    sender, recipient = (office.name for office in draft.offices)
    draft.traffic = [(at, sender, recipient, draft.size()) for at in draft.arrivals(draft.args.rate)]
    draft.faults = []


def idle(draft: Draft) -> None:
    """No traffic."""
    draft.traffic = []
    draft.faults.append(draft.last_action())


def fixed_size(draft: Draft) -> None:
    """The mission's traffic, with every message --bytes long."""
    draft.traffic = [(at, sender, recipient, draft.args.bytes) for at, sender, recipient, _ in draft.traffic]


def thin_links(draft: Draft) -> None:
    """Field offices get a fifth of their rates, rounded up to 1 Mbit/s."""
    for office in draft.offices:
        if office.name.startswith("field-"):
            office.up, office.down = math.ceil(office.up / 5), math.ceil(office.down / 5)


VARIANTS: dict[str, Callable[[Draft], None]] = {
    variant.__name__.replace("_", "-"): variant
    for variant in (
        *(plain, mass_loss, silent_tenth, power_cuts, partitions, retries, headquarters, stragglers, roll_call),
        *(hub_part, bulletin, bursts, one_pair, idle, fixed_size, thin_links),
    )
}


def parse_args() -> argparse.Namespace:
    listing = "\n".join(f"  {name:<14}{variant.__doc__}" for name, variant in VARIANTS.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=f"variants:\n{listing}", formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("variant", choices=VARIANTS, metavar="variant", help="one of those below")
    parser.add_argument("out", type=Path, help="folder to write")
    parser.add_argument("--seed", type=int, required=True, help="use a new one for each measurement")
    parser.add_argument("--offices", type=int, default=3000, help="default: %(default)s")
    parser.add_argument("--relays", type=int, default=600, help="default: %(default)s")
    parser.add_argument("--seconds", type=float, default=300, help="default: %(default)s")
    parser.add_argument("--load", type=float, default=1, help="multiple of the mission's rate for each office")
    parser.add_argument("--links", type=int, default=1, help="multiple of every link's rate")
    parser.add_argument("--churn", type=float, default=0.05, help="fraction of relays that leave each hour")
    parser.add_argument("--bytes", type=int, default=32_768, help="default: %(default)s")
    parser.add_argument("--rate", type=float, default=556, help="default: %(default)s")
    parser.add_argument("--no-faults", action="store_true", help="the same traffic with no faults")
    args = parser.parse_args()
    if min(args.seconds, args.load, args.rate, args.links) <= 0:
        parser.error("--seconds, --load, --rate and --links must be above 0")
    if min(args.bytes, args.churn) < 0 or args.relays < 12:
        parser.error("--bytes and --churn must be 0 or more, and --relays 12 or more")
    return args


def main() -> None:
    args = parse_args()
    rng = random.Random(args.seed)
    relays, offices = mission.make_relays(rng, args.relays), mission.make_offices(rng, args.offices)
    traffic = mission.make_traffic(rng, offices, args.seconds, args.load)
    faults = mission.make_faults(rng, relays, args.seconds, args.churn, outage=False)
    draft = Draft(args, rng, relays, offices, traffic, faults)
    VARIANTS[args.variant](draft)
    if args.no_faults:
        draft.faults = [draft.last_action()]

    relays = [(name, operator, region, rate * args.links) for name, operator, region, rate in draft.relays]
    args.out.mkdir(parents=True, exist_ok=True)
    mission.write(args.out / "regions.csv", "a,b,delay_ms", mission.make_regions())
    mission.write(args.out / "relays.csv", "name,operator,region,mbit_s", relays)
    mission.write(
        args.out / "offices.csv",
        "name,region,up_mbit_s,down_mbit_s,delay_ms,blocked_operators",
        [(o.name, o.region, o.up * args.links, o.down * args.links, o.delay, "") for o in draft.offices],
    )
    mission.write(args.out / "traffic.csv", "at_ms,from,to,bytes", sorted(draft.traffic, key=lambda row: row[0]))
    mission.write(args.out / "faults.csv", "at_ms,action,target,arg", sorted(draft.faults, key=lambda row: row[0]))


if __name__ == "__main__":
    main()
