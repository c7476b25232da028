# Takes minutes.
"""docs/members.md: if one member's database is damaged, the office goes on, and that member recovers by itself.

One block of a file in one member's `data` is flipped, zeroed or unreadable: before its start, before it gives a
snapshot, before the others are removed, or before an upgrade. Every member must then have all of the mail, and the
queued notes must arrive. Each case begins from the same folders.

It takes a seeded sample. --cases=N: so many for each moment. --seed=N. --moment=NAME. --control: nothing is damaged.
"""

import contextlib
import random
import shutil
import sys

from rig.bad_blocks import DATABASE_FILES, bad_block, blocks, fit_bad_blocks
from rig.disks import PAGE, copy_folder
from rig.group import Group
from rig.holdings import Holdings
from rig.program import PROGRAM, release
from rig.replicas import all_serve, fresh_database, number
from rig.verdict import CONTROL, run, say, until, within

OPTIONS = dict(it[2:].split("=") for it in sys.argv if "=" in it)
CASES, SEED = int(OPTIONS.get("cases", 1)), OPTIONS.get("seed", "0")


@contextlib.contextmanager
def damage(member, rng):
    def is_in_use(name, at):
        with open(member.data / name, "rb") as file:
            file.seek(at)
            return any(file.read(PAGE))

    logs = sorted(f"group/{path.name}" for path in (member.data / "group").iterdir())
    # A member that runs erases the files of its log.
    names = rng.choice([["store.db"], ["store.db"], DATABASE_FILES, logs if member.is_dead() else DATABASE_FILES])
    name, at = rng.choice([it for it in blocks(member, names) if is_in_use(*it)])
    kind = rng.choice(["flipped", "zeroed", "unreadable"])
    say(f"at {member.dir.name}, block {at // PAGE} of {name} is {kind}")
    with contextlib.nullcontext() if CONTROL else bad_block(member, name, at, kind, rng):
        yield


def start_all(net):
    for member in net.members:
        member.launch()


def start(net, rng):
    with damage(rng.choice(net.members), rng):
        start_all(net)


def snapshot(net, rng):
    start_all(net)
    leader = next(row["id"] for row in net.healthy()["members"] if row["role"] == "leader")
    source, taker, _ = sorted(net.members, key=lambda it: number(it) != leader)
    taker.stop()
    fresh_database(taker)
    with damage(source, rng):
        taker.launch()


def removal(net, rng):
    start_all(net)
    net.healthy()
    last = net.members[0]
    with damage(last, rng):
        for leaver in "32":
            if (done := last.cli("member remove", leaver)).returncode != 0:
                return f"member {leaver} cannot be removed: {done.err}"
            until(net.members.pop().is_dead, 30, "a removed member goes on")
    within(lambda: "has_company = false" in (last.dir / "member.toml").read_text(), 30)
    last.stop()
    last.launch()


def sweep(program, moments):
    net = Group(program=program)
    all_serve(net)
    holdings, members = Holdings(net), list(net.members)
    for member in members:
        member.stop()
    net.down()
    # After an upgrade it brings the first voters, which every case needs.
    net.relays[0].launch()
    net.relays[0].kill()
    nodes = net.relays + net.machines()
    for node in nodes:
        copy_folder(node.dir, f"{node.dir}.saved")
    fit_bad_blocks(*members)
    for name, moment in moments.items():
        for case in range(CASES):
            net.members[:] = members
            for relay in net.relays:
                relay.launch()
            wrong = moment(net, random.Random(f"{SEED} {name} {case}")) or holdings.lacking()
            wrong = wrong or holdings.undelivered() or holdings.lacking()
            say(name, case, wrong or "whole")
            yield wrong and f"{name} {case}: {wrong}"
            for node in nodes:
                node.kill()
                shutil.rmtree(node.dir)
                copy_folder(f"{node.dir}.saved", node.dir)
            for member in members:
                member.lose_memory()
                member.dir.with_name(f"{member.dir.name}.bad-block").unlink(missing_ok=True)


def test():
    found = []
    for program, moments in [
        (PROGRAM, {"start": start, "snapshot": snapshot, "removal": removal}),
        (release("0.5"), {"0.5": start}),
        (release("0.6"), {"0.6": start}),
    ]:
        if moments := {name: it for name, it in moments.items() if OPTIONS.get("moment", name) == name}:
            found += filter(None, sweep(program, moments))
    return "; ".join(found)


run(test)
