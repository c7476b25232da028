#!/usr/bin/env python3
"""Write a workload that differs from the mission's in one way."""

import argparse
import itertools
import math
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path

import mission
import warm_up
from mission import Office, Row

STRAGGLE_MS = 600_000
REJOIN_MS = 20_000
RESTARTS = 12
RESTART_MS = 4_000
# A short day for `office-hours`. All are on before the first, to name their mailboxes.
DAY_MS, SHIFT_MS, FIRST_DAY_MS = 150_000, 50_000, 10_000
# For a few seconds after time 0 the relays are still linking to each other, which keeps a small machine busy.
MESH_MS = 5_000
FILE_BYTES = 2_097_152
# (share of the field offices, up Mbit/s, down Mbit/s, one-way delay in ms)
SLOW_LINKS = [(0.1, 0.384, 1, 300), (0.2, 1, 4, 150), (0.3, 3, 10, 40), (0.4, 8, 30, 25)]
# A blackout begins this long after the start, and ends this long before the end.
CALM_MS = 20_000
UNDO = {"kill": "start", "pause": "resume", "cut": "heal"}
STEADY_PAIRS, STEADY_GAP_MS = 12, 500


@dataclass
class Draft:
    """The mission's workload, for a variant to change."""

    args: argparse.Namespace
    rng: random.Random
    relays: list[Row]
    offices: list[Office]
    traffic: list[Row]
    faults: list[Row]
    mailboxes: dict[str, str] = field(default_factory=dict)
    blocked: dict[str, str] = field(default_factory=dict)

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

    def pair(self, mbit_s: float, delay_ms: int) -> tuple[str, str]:
        """Keeps only a sender on this link and headquarters, in one region, and the six jammers."""
        hq = self.offices[0]
        self.offices = [hq, replace(hq, name="field", up=mbit_s, down=mbit_s, delay=delay_ms)]
        self.traffic, self.faults = [], [fault for fault in self.faults if fault[0] == 0]
        return "field", hq.name

    def size(self, median: int = 32_768) -> int:
        return min(max(round(self.rng.lognormvariate(math.log(median), 1.5)), 4_096), 2_097_152)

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


def ramp(draft: Draft) -> None:
    """The mission, at a rate that rises evenly from nothing to --load."""
    draft.traffic = [row for row in draft.traffic if draft.rng.random() * draft.end_ms < row[0]]


def hub_ramp(draft: Draft) -> None:
    """As hub-part, at a rate that rises evenly from nothing to --load."""
    hub_part(draft)
    ramp(draft)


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


def field_links(draft: Draft) -> None:
    """Field links from 384 kbit/s to 8 Mbit/s. Each office sends in proportion to its uplink, as in the mission."""
    for office in (office for office in draft.offices if office.name.startswith("field-")):
        _, up, office.down, office.delay = draft.rng.choices(SLOW_LINKS, [link[0] for link in SLOW_LINKS])[0]
        office.activity, office.up = office.activity * up / min(office.up, 10), up
    draft.traffic = mission.make_traffic(draft.rng, draft.offices, draft.args.seconds, draft.args.load)


def long_bursts(draft: Draft) -> None:
    """The mission's rate, in bursts of 20 messages on average for one recipient, 20 ms apart."""
    rows: list[Row] = []
    for at, sender, recipient, _ in draft.rng.sample(draft.traffic, len(draft.traffic) // 20):
        rows += [(at + 20 * i, sender, recipient, draft.size()) for i in range(draft.rng.randint(1, 39))]
    draft.traffic = rows


def bulletins(draft: Draft) -> None:
    """On top of the mission, each country office writes --bytes to all its field offices once a minute."""
    period = min(60_000, draft.end_ms)
    phases = [draft.rng.randrange(period) for _ in draft.offices]
    for office in (office for office in draft.offices if office.name.startswith("field-")):
        times = range(phases[office.parent], draft.end_ms, period)
        draft.traffic += [(at, draft.offices[office.parent].name, office.name, draft.args.bytes) for at in times]


def large_operator(draft: Draft) -> None:
    """One operator runs half the relays."""
    moved = {relay[0] for relay in draft.rng.sample(draft.untouched_relays(), len(draft.relays) * 5 // 11)}
    draft.relays = [(name, "op-00" if name in moved else operator, *rest) for name, operator, *rest in draft.relays]


def outages(draft: Draft) -> None:
    """A tenth of the offices crash or go dark for 5 to 20 s. One operator goes dark, and later another crashes."""
    seconds = draft.end_ms // 1000
    for office in draft.rng.sample(draft.offices[1:], len(draft.offices) // 10):
        actions = draft.rng.choice([("kill", "start"), ("cut", "heal")])
        draft.interrupt(actions, [office.name], draft.rng.randrange(seconds), draft.rng.randint(5, 20))
    draft.interrupt(("cut", "heal"), ["op-03"], seconds // 5, seconds // 4)
    draft.interrupt(("kill", "start"), ["op-07"], seconds * 3 // 5, seconds // 4)


def operator_crash(draft: Draft) -> None:
    """One operator's relays all crash a third of the way in, and start again after another third."""
    draft.interrupt(("kill", "start"), ["op-07"], draft.end_ms // 3000, draft.end_ms // 3000)


def queued_notes(draft: Draft) -> None:
    """700 notes of 4 to 6 KB fall due at once on 3 Mbit/s."""
    sender, recipient = draft.pair(3, 30)
    draft.traffic = [(0, sender, recipient, draft.rng.randint(4_096, 6_144)) for _ in range(700)]


def regular_files(draft: Draft) -> None:
    """2 MB every 15 s on 4 Mbit/s, always to the same office."""
    sender, recipient = draft.pair(4, 30)
    draft.traffic = [(at, sender, recipient, FILE_BYTES) for at in range(0, draft.end_ms, 15_000)]


def pair_bursts(draft: Draft) -> None:
    """600 messages at once every 15 s, on 200 Mbit/s and 80 ms one way. Sizes are mixed, with a median of --bytes."""
    sender, recipient = draft.pair(200, 75)
    times = [at for at in range(MESH_MS, draft.end_ms, 15_000) for _ in range(600)]
    draft.traffic = [(at, sender, recipient, draft.size(draft.args.bytes)) for at in times]


def cold_start(draft: Draft) -> None:
    """An office on 384 kbit/s starts, and is at once given 4 KB."""
    sender, recipient = draft.pair(0.384, 150)
    draft.interrupt(("kill", "start"), [sender], 0, 1)
    draft.traffic = [(1_000, sender, recipient, 4_096)]


def urgent(draft: Draft) -> None:
    """Fifty 2 MB files on --mbit-s, and five urgent notes behind them. With --restart the sender crashes between."""
    slowness = max(1.0, 1 / draft.args.mbit_s)
    sender, recipient = draft.pair(draft.args.mbit_s, round(20 * slowness))
    draft.traffic = [(0, sender, recipient, FILE_BYTES) for _ in range(50)]
    first_ms = 5_000
    if draft.args.restart:
        draft.interrupt(("kill", "start"), [sender], 5, 1)
        first_ms += round(12_000 * slowness)  # Making its links again is not the wait that this measures.
    gap_ms = round(2_000 * slowness)
    draft.traffic += [(first_ms + gap_ms * i, sender, recipient, 4_096, "", "urgent") for i in range(5)]


def fan_in(draft: Draft) -> None:
    """All others write --bytes to headquarters, whose link has --mbit-s, at --rate in all. Only the jammers fail."""
    for place, office in enumerate(draft.offices):
        # The lab sets an office up as a hub only if its link is four times the median.
        office.up = office.down = draft.args.mbit_s / (4 if place else 1)
    hq, *others = (office.name for office in draft.offices)
    draft.traffic = [
        (at, draft.rng.choice(others), hq, draft.size() if draft.args.mixed else draft.args.bytes)
        for at in draft.arrivals(draft.args.rate)
    ]
    draft.faults = [fault for fault in draft.faults if fault[0] == 0]


def cunning_jammers(draft: Draft) -> None:
    """One pair sends --bytes every 2 s. Six jammers, each in a site that it named, seem the nearest and stall it."""
    sender, recipient = draft.pair(10, 20)
    draft.traffic = [(at, sender, recipient, draft.args.bytes) for at in range(0, draft.end_ms, 2_000)]
    tricks = [("early-pong", ""), ("pick", f"{sender} {recipient}"), ("stall", "")]
    draft.faults = []
    for place in range(6):
        name = draft.relays[place][0]
        draft.relays[place] = (name, draft.relays[place][1], "europe", 1000, f"site-of-{name}", 100_000)
        draft.faults += [(0, action, name, arg) for action, arg in tricks]


def office_hours(draft: Draft) -> None:
    """Half the field offices are on for a third of each day, in two shifts that never meet, and name mailboxes."""
    field_offices = [office for office in draft.offices if office.name.startswith("field")]
    part_time = draft.rng.sample(field_offices, len(field_offices) // 2)
    opens = {office.name: FIRST_DAY_MS + place % 2 * DAY_MS // 2 for place, office in enumerate(part_time)}
    draft.traffic = [
        row for row in draft.traffic if row[1] not in opens or (row[0] - opens[row[1]]) % DAY_MS < SHIFT_MS * 0.8
    ]
    # Two more days with no new mail carry the last of it, and its receipts.
    for name, first in opens.items():
        draft.faults += [(FIRST_DAY_MS, "kill", name, "clean")] if first > FIRST_DAY_MS else []
        for at in range(first, draft.end_ms + 2 * DAY_MS, DAY_MS):
            draft.faults += [(at, "start", name, "")] if at > FIRST_DAY_MS else []
            draft.faults.append((at + SHIFT_MS, "kill", name, "clean"))
    if not draft.args.no_mailboxes:
        draft.mailboxes = {office.name: draft.offices[office.parent].name for office in part_time}


def prepare_blackout(draft: Draft, struck: list[Row], talkers: list[Office]) -> None:
    """Puts the jammers among the relays that are spared, and adds steady conversations of 4 KB notes."""
    lost = {relay[0] for relay in struck}
    draft.faults = [fault for fault in draft.faults if fault[0] > 0 and fault[2].removesuffix("-next") not in lost]
    spared = [relay[0] for relay in draft.untouched_relays() if relay[0] not in lost]
    jammers = zip(draft.rng.sample(spared, len(spared)), mission.JAMMERS, strict=False)
    draft.faults += [(0, action, name, arg) for name, (action, arg) in jammers]
    for turn in range(STEADY_PAIRS):
        one = draft.rng.choice(talkers)
        other = draft.rng.choice([office for office in draft.offices if office is not one])
        pair = (one.name, other.name) if turn % 2 else (other.name, one.name)
        draft.traffic = [row for row in draft.traffic if row[1:3] != pair]
        times = range(draft.rng.randrange(STEADY_GAP_MS), draft.end_ms, STEADY_GAP_MS)
        draft.traffic += [(at, *pair, 4_096) for at in times]


def blackout(draft: Draft, struck: list[Row], spans: list[tuple[int, int]] | None = None) -> None:
    """For each span the relays go within a second, an operator's all together, and come back at once."""
    prepare_blackout(draft, struck, draft.offices)
    if draft.args.survivors:
        draft.relays = [relay for relay in draft.relays if relay not in struck]
        return
    lag = {operator: draft.rng.randrange(1000) for operator in sorted({relay[1] for relay in struck})}
    for begin, end in spans or [(CALM_MS, draft.end_ms - CALM_MS)]:
        for name, operator, *_ in struck:
            draft.faults += [(begin + lag[operator], draft.args.how, name, ""), (end, UNDO[draft.args.how], name, "")]


def relays_of_operators(draft: Draft, count: int) -> list[Row]:
    operators = draft.rng.sample(sorted({relay[1] for relay in draft.relays}), count)
    return [relay for relay in draft.relays if relay[1] in operators]


def operators_out(draft: Draft) -> None:
    """A blackout of --operators."""
    blackout(draft, relays_of_operators(draft, draft.args.operators))


def region_out(draft: Draft) -> None:
    """A blackout of the relays that --operators have in Europe, where each has a third or more."""
    blackout(draft, [relay for relay in relays_of_operators(draft, draft.args.operators) if relay[2] == "europe"])


def half_out(draft: Draft) -> None:
    """A blackout of half the relays, drawn at random."""
    blackout(draft, draft.rng.sample(draft.relays, len(draft.relays) // 2))


def too_few(draft: Draft) -> None:
    """A blackout of all but 30 relays, which allow no safe plan."""
    blackout(draft, draft.rng.sample(draft.relays, max(0, len(draft.relays) - 30)))


def flapping(draft: Draft) -> None:
    """As operators-out, with the same operators on the same seed, but they go and come every 2 to 5 s."""
    rng = random.Random(draft.args.seed)
    turns = itertools.accumulate((rng.randint(2_000, 5_000) for _ in itertools.count()), initial=CALM_MS)
    times = list(itertools.takewhile(lambda at: at <= draft.end_ms - CALM_MS, turns))
    blackout(draft, relays_of_operators(draft, draft.args.operators), list(zip(times[::2], times[1::2], strict=False)))


def country_blocked(draft: Draft) -> None:
    """A blackout of all but four operators, for one country office and its field offices alone."""
    struck = relays_of_operators(draft, mission.OPERATORS - 4)
    country = [office for place, office in enumerate(draft.offices) if 1 in (place, office.parent)]
    prepare_blackout(draft, struck, country)
    operators = " ".join(sorted({relay[1] for relay in struck}))
    for office in country:
        if draft.args.survivors:
            draft.blocked[office.name] = operators
        else:
            draft.faults.append((CALM_MS + draft.rng.randrange(1000), "block", office.name, operators))
            draft.faults.append((draft.end_ms - CALM_MS, "block", office.name, ""))


def blips(draft: Draft) -> None:
    """The links of a fifth of the offices, which have steady conversations, drop for a second every 15 s."""
    struck = draft.rng.sample(draft.offices, max(1, len(draft.offices) // 5))
    prepare_blackout(draft, [], struck)
    for office in [] if draft.args.survivors else struck:
        for at in range(CALM_MS + draft.rng.randrange(15_000), draft.end_ms - CALM_MS, 15_000):
            draft.faults += [(at, "cut", office.name, ""), (at + 1000, "heal", office.name, "")]


BLACKOUTS = (operators_out, region_out, half_out, too_few, flapping, country_blocked, blips)
VARIANTS: dict[str, Callable[[Draft], None]] = {
    variant.__name__.replace("_", "-"): variant
    for variant in (
        *(plain, mass_loss, silent_tenth, power_cuts, partitions, retries, headquarters, stragglers, roll_call),
        *(hub_part, ramp, hub_ramp, bulletin, bursts, one_pair, idle, fixed_size, thin_links),
        *(field_links, long_bursts, bulletins, large_operator, outages, queued_notes, regular_files, pair_bursts),
        *(cold_start, urgent, fan_in, cunning_jammers, office_hours, operator_crash),
        *BLACKOUTS,
    )
}


def lose_zone(draft: Draft) -> None:
    """The leader's zone and an operator are dark for the third and fourth fifths. One member returns empty."""
    hq, operator = draft.offices[0].name, draft.rng.choice(draft.relays)[1]
    begin, end = draft.end_ms * 2 // 5, draft.end_ms * 4 // 5
    for target in (f"{hq}@1", operator):
        draft.faults += [(begin, "cut", target, ""), (end, "heal", target, "")]
    draft.faults.append((end, "wipe", f"{hq}#1", ""))


def warm(draft: Draft, usual_offices: list[Office], usual: set[Row]) -> int:
    """Puts a warm-up first, and returns its length. Mail that is not the mission's `usual` had recurred all hour."""
    names, length_ms = {office.name for office in draft.offices}, draft.end_ms
    own = [row for row in draft.traffic if row not in usual]
    earlier = [(start + row[0], *row[1:]) for start in range(0, warm_up.HOUR_MS, length_ms) for row in own]
    if len(own) < len(draft.traffic):
        hour = mission.make_traffic(draft.rng, usual_offices, warm_up.HOUR_MS / 1000, draft.args.load)
        earlier += [row for row in hour if names.issuperset(row[1:3])]
    links = draft.args.links
    offices = [replace(office, up=office.up * links, down=office.down * links) for office in draft.offices]
    rows, shift = warm_up.make(draft.rng, offices, earlier, draft.traffic)
    draft.traffic = rows + [(at + shift, *rest) for at, *rest in draft.traffic]
    draft.faults = [(at and at + shift, *rest) for at, *rest in draft.faults]
    return shift


def parse_args() -> argparse.Namespace:
    listing = "\n".join(f"  {name:<17}{variant.__doc__}" for name, variant in VARIANTS.items())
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
    parser.add_argument("--mbit-s", type=float, default=8, help="default: %(default)s")
    parser.add_argument("--members", type=int, default=1, help="of headquarters")
    parser.add_argument("--tolerates", type=int, choices=[1, 2], help="lost members; default: the most possible")
    parser.add_argument("--silently", action="store_true", help="the member of --kill-member is cut off instead")
    parser.add_argument("--kill-member", type=int, metavar="N", help="it dies halfway; the first leads at the start")
    parser.add_argument("--zones", type=int, help="over which the members are dealt")
    parser.add_argument("--zone-delay-ms", type=int, help="between two zones, one way")
    parser.add_argument("--member-mbit-s", type=int, help="caps each member's traffic with the others")
    parser.add_argument("--zone-outage", action="store_true", help=lose_zone.__doc__)
    parser.add_argument("--mixed", action="store_true", help="for `fan-in`: the mission's sizes, in place of --bytes")
    parser.add_argument("--restart", action="store_true", help="for `urgent`")
    parser.add_argument("--no-mailboxes", action="store_true", help="for `office-hours`")
    parser.add_argument("--no-faults", action="store_true", help="the same traffic with no faults")
    parser.add_argument("--warm", action="store_true", help="begin with mail that stands for an earlier hour")
    blackouts = parser.add_argument_group("blackouts", "They last for all but the first and last 20 s.")
    blackouts.add_argument("--how", choices=UNDO, default="cut", help="default: %(default)s")
    blackouts.add_argument("--operators", type=int, choices=range(1, mission.OPERATORS), default=4, metavar="N")
    blackouts.add_argument("--survivors", action="store_true", help="a network that only ever had what is spared")
    args = parser.parse_args()
    if VARIANTS[args.variant] in BLACKOUTS and args.seconds < 55:
        parser.error("a blackout takes --seconds 55 or more")
    if min(args.seconds, args.load, args.rate, args.links, args.mbit_s) <= 0:
        parser.error("--seconds, --load, --rate, --links and --mbit-s must be above 0")
    if min(args.bytes, args.churn) < 0 or args.relays < 12:
        parser.error("--bytes and --churn must be 0 or more, and --relays 12 or more")
    if not 1 <= (args.kill_member or 1) <= args.members:
        parser.error("--members must be 1 or more, and --kill-member one of them")
    if args.tolerates and args.members <= 2 * args.tolerates:
        parser.error("--tolerates 1 takes three members, and 2 takes five")
    if args.zone_outage and (args.zones or 0) < 3:
        parser.error("--zone-outage takes --zones 3 or more")
    return args


def write_padded(path: Path, header: str, rows: list[Row], required: int) -> None:
    """Has the optional columns only if some row uses them."""
    width = max([required, *map(len, rows)])
    mission.write(path, ",".join(header.split(",")[:width]), (row + ("",) * (width - len(row)) for row in rows))


def main() -> None:
    args = parse_args()
    rng = random.Random(args.seed)
    relays, offices = mission.make_relays(rng, args.relays), mission.make_offices(rng, args.offices)
    traffic = mission.make_traffic(rng, offices, args.seconds, args.load)
    faults = mission.make_faults(rng, relays, args.seconds, args.churn, outage=False)
    draft = Draft(args, rng, relays, offices, traffic, faults)
    usual = (list(offices), set(traffic)) if args.warm else None
    VARIANTS[args.variant](draft)
    if args.no_faults:
        draft.faults = [draft.last_action()]
    if args.zone_outage:
        lose_zone(draft)
    if args.kill_member:
        action = "cut" if args.silently else "kill"
        draft.faults.append((draft.end_ms // 2, action, f"{draft.offices[0].name}#{args.kill_member}", ""))

    relays = [(*relay[:3], relay[3] * args.links, *relay[4:]) for relay in draft.relays]
    args.out.mkdir(parents=True, exist_ok=True)
    (args.out / "warm_up.csv").unlink(missing_ok=True)
    if usual:
        mission.write(args.out / "warm_up.csv", "until_ms", [(warm(draft, *usual),)])
    mission.write(args.out / "regions.csv", "a,b,delay_ms", mission.make_regions())
    write_padded(args.out / "relays.csv", "name,operator,region,mbit_s,claimed_site,claimed_mbit_s", relays, 4)
    rows: list[Row] = [
        (o.name, o.region, o.up * args.links, o.down * args.links, o.delay, draft.blocked.get(o.name, ""))
        for o in draft.offices
    ]
    if args.members > 1 or draft.mailboxes:
        rows = [(*row, args.members if row is rows[0] else 1, draft.mailboxes.get(row[0], "")) for row in rows]
    if args.members > 1 and any(layout := (args.tolerates, args.zones, args.zone_delay_ms, args.member_mbit_s)):
        rows[0] = (*rows[0], *(value or "" for value in layout))
    columns = "name,region,up_mbit_s,down_mbit_s,delay_ms,blocked_operators,members,mailbox"
    columns += ",tolerates,zones,zone_delay_ms,member_mbit_s"
    write_padded(args.out / "offices.csv", columns, rows, 6)
    traffic = sorted(draft.traffic, key=lambda row: row[0])
    write_padded(args.out / "traffic.csv", "at_ms,from,to,bytes,channel,priority", traffic, 4)
    mission.write(args.out / "faults.csv", "at_ms,action,target,arg", sorted(draft.faults, key=lambda row: row[0]))


if __name__ == "__main__":
    main()
