# Takes minutes.
"""docs/members.md, upgrading. Offices of 0.5 to 0.7, with one to six members, are stopped in turn or killed, and
start with this version in any order. Every member must then have all of the mail.

It takes a seeded sample. --all: every case. --only=N: the cases with N members. --control: they were of this version.
"""

import itertools
import random
import sys
import time
from signal import SIGKILL, SIGTERM

from rig.group import Group
from rig.holdings import Holdings
from rig.program import PROGRAM, must, release
from rig.verdict import CONTROL, run, say, until

RELEASES = {"0.5": release("0.5"), "0.6": release("0.6"), "0.7": release("0.7")}
SAMPLE = [("0.5", 6, SIGKILL), ("0.6", 4, SIGTERM), ("0.6", 2, SIGKILL), ("0.6", 1, SIGKILL)]
SAMPLE += [("0.7", 3, SIGKILL), ("0.7", 2, SIGTERM), ("0.7", 1, SIGKILL)]


def leave_alone(net, old):
    must("member", "remove", "2", "--dir", net.members[0].dir, program=old)
    until(net.members.pop().is_dead, 30, "a removed member goes on")
    until(lambda: "has_company = false" in (net.members[0].dir / "member.toml").read_text(), 30, "it is not alone")


def what_is_wrong(version, size, how):
    old, rng = PROGRAM if CONTROL else RELEASES[version], random.Random(f"{version} {size} {how}")
    net = Group(members=max(size, 2), program=old)
    until(lambda: all(member.serves() for member in net.members), 90, "the members do not serve")
    if size == 1:
        leave_alone(net, old)
    holdings = Holdings(net, is_earlier_release=not CONTROL)
    for member in rng.sample(net.members, size):
        member.stop(how)
    net.down()
    for node in net.relays + net.machines():
        node.program = PROGRAM
    for relay in net.relays:
        relay.launch()
    for member in rng.sample(net.members, size):
        member.launch()
        time.sleep(rng.choice([0, 1.5]))
    wrong = holdings.lacking() or holdings.undelivered()
    net.down()
    return wrong


def test():
    sizes = [int(it[7:]) for it in sys.argv if it.startswith("--only=")] or "--all" in sys.argv and range(1, 7)
    found = []
    for case in itertools.product(RELEASES, sizes, [SIGTERM, SIGKILL]) if sizes else SAMPLE:
        wrong = what_is_wrong(*case)
        say(case, wrong or "whole")
        found += [f"{case}: {wrong}"] if wrong else []
    return "; ".join(found)


run(test)
