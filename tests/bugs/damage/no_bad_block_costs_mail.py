# Takes minutes.
"""No bad block of a lone office's bodies, database, log or sums costs a message, whenever it strikes.

Each case spoils one block in one way, under a running office or a killed one. The office takes more mail and is
restarted. Then a page goes bad while it is off, which only sums that are still right can mend. Each start must serve
and list all accepted mail, and at the end all must arrive. It is done at a plain office, and at one that has shrunk to
one member.

It runs a sample. With SWEEP=2/100 it runs the second of 100 parts of all cases. --control: nothing is spoilt.
"""

import contextlib
import itertools
import os
import random

from rig.bad_blocks import DATABASE_FILES, KINDS, bad_block, blocks, fit_bad_blocks
from rig.group import Group
from rig.office import digest
from rig.program import must
from rig.verdict import CONTROL, run, say, until, within

SWEEP = os.environ.get("SWEEP", "")
PART, PARTS = map(int, (SWEEP or "1/1").split("/"))
WAYS = list(itertools.product(KINDS, ["running", "killed"]))
rng = random.Random(1)


def cases_in_bodies(office):
    """Such damage stays, so each case takes another of the notes, whose body and parity have a block each."""
    # In this order, a body is still unreadable while the mail leaves.
    every = [(part, way) for part in (1, 0) for way in WAYS]
    chosen = [("bodies", (2 * note + part) * 4096, *way) for note, (part, way) in enumerate(every)]
    return chosen[::3] if not SWEEP and (office.dir / "member.toml").exists() else chosen[PART - 1 :: PARTS]


def cases_in_database(office):
    if not SWEEP:
        files = filter(None, (blocks(office, [name]) for name in DATABASE_FILES))
        sample = [(*block, *way) for file in files for way in WAYS for block in (file[0], rng.choice(file[:40]))]
        # Each start of a member takes seconds.
        return sample[::19] if (office.dir / "member.toml").exists() else sample
    every = [(*block, *way) for block in blocks(office) for way in WAYS]
    return [case for case in every if case[1] // 4096 % PARTS == PART - 1]


def spoilt(office, name, at, kind):
    return contextlib.nullcontext() if CONTROL else bad_block(office, name, at, kind, rng)


def unfailed(office):
    found, after = set(), ""
    while messages := office.get(f"/v1/messages?limit=1000{after}").get("messages"):
        found |= {message["id"] for message in messages if message["state"] != "failed"}
        after = f"&after={messages[-1]['id']}"
    return found


def wrong_start(office, sent):
    office.launch()
    until(lambda: office.is_dead() or office.serves(), 60, "it neither serves nor exits", 0.01)
    if office.is_dead():
        return f"it does not start: {office.last_words()}"
    if not within(lambda: sent.keys() <= unfailed(office), 20):
        return f"accepted mail reads {office.fates(sent.keys() - unfailed(office))}"


def wrong_case(office, to, sent, name, at, kind, state):
    def send(count):
        for body in (os.urandom(20) for _ in range(count)):
            sent[office.insist(to, body)] = digest(body)

    send(rng.randint(1, 3))
    if state == "killed":
        office.kill()
    with spoilt(office, name, at, kind):
        if state == "killed" and (wrong := wrong_start(office, sent)):
            return wrong
        if rng.random() < 0.5:
            unfailed(office)
        if not within(lambda: office.try_send(to, b"repeated"), 30):
            return f"it takes no more mail: {office.last_words()}"
        # 32 commits bring a checkpoint.
        send(rng.choice([0, 1, 33]))
    for has_second_fault in False, True:
        rng.choice([office.stop, office.kill])()
        with (
            spoilt(office, *rng.choice(blocks(office, ["store.db"])), "zeroed")
            if has_second_fault
            else contextlib.nullcontext()
        ):
            if wrong := wrong_start(office, sent):
                return f"{'after a second fault' if has_second_fault else 'at the next start'} {wrong}"


def test():
    net = Group(members=2, offices=3)
    lone, field, plain = net.offices
    net.ready()
    net.healthy(spare=0)
    must("member", "remove", "2", "--dir", lone.dir)
    for office in plain, lone:
        field.greet(office)
    field.stop()
    for office, what in (plain, "a plain office"), (lone, "a lone member"):
        fit_bad_blocks(office)
        office.restart()
        sent = {office.insist(field, body): digest(body) for body in (b"note %d" % n for n in range(40))}
        for case in (chosen := cases_in_database(office) + cases_in_bodies(office)):
            if wrong := wrong_case(office, field, sent, *case):
                return f"at {what}, with {case}: {wrong}"
        say(len(chosen), "cases at", what, "with", len(sent), "messages")
        net.members[:] = [office]
        if missing := net.deliver(field, sent):
            return f"from {what}, these never arrive: {missing}"
        field.stop()


run(test)
