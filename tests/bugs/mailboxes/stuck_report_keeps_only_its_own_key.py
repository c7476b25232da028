# Takes minutes.
"""A held report has no room, and its sender is off, while its recipient renews its sealing key three times. It must
arrive once there is room, whether either office has members, or the mailbox runs 0.7 until the last renewal.

Later keys must not pile up meanwhile, unless the mailbox cannot know the report's. The length of their row shows that.
"""

import contextlib
import os
import shutil
import sqlite3
import tempfile
import time

from rig.clocks import Calendar
from rig.disks import fill, small_disk
from rig.office import MIB
from rig.program import PROGRAM, release
from rig.verdict import run, say, until

# A seed, two hashes and two dates.
KEY_BYTES = 64


def stop(office):
    for member in office.members:
        member.stop()


def start(office):
    for member in office.members:
        member.launch()
    for member in office.members:
        member.ready()


def lengths_of_records(office):
    with tempfile.TemporaryDirectory() as copy:
        for file in office.data.glob("store.db*"):
            shutil.copy(file, copy)
        with contextlib.closing(sqlite3.connect(f"{copy}/store.db")) as db:
            return dict(db.execute("SELECT key, length(row) FROM records"))


def outcome(net, has_members, taken_by):
    """Whether the report arrives, and whether keys have piled up."""
    first, second, a = net.offices
    b, box = (second, first) if has_members == "mailbox" else (first, second)
    stop(b)
    for member in b.members:
        member.configure(f'mailbox = "{box}"')
        small_disk(member, 600)
    start(b)
    if taken_by != PROGRAM:
        box.program = taken_by
        box.wipe()
        box.ready()
    stop(b)
    report = a.send(b, os.urandom(16 * MIB), f"&deadline_s={25 * 86400}")
    a.await_state(report, "held")
    a.stop()
    for member in b.members:
        fill(member, 128 + 12)

    def renew(day):
        before = (box.dir / "roster").read_bytes()
        net.set_day(day)
        time.sleep(2)
        start(b)
        until(lambda: (box.dir / "roster").read_bytes() != before, 90, f"no key is renewed on day {day}")
        time.sleep(10)
        stop(b)
        return lengths_of_records(b)

    _, before = map(renew, [2, 4])
    if taken_by != PROGRAM:
        box.program = PROGRAM
        box.restart()
    after = renew(6)
    growth = max(after[key] - before[key] for key in before.keys() & after.keys())
    say(has_members, "a record grew by", growth)
    for member in b.members:
        next(member.data.glob("filler-*")).unlink()
    start(b)
    return [id for id, _ in b.take(1, 90)] == [report], growth >= KEY_BYTES


def test():
    found = []
    for case in [("recipient", PROGRAM), ("mailbox", PROGRAM), (None, release("0.7"))]:
        net = Calendar(offices=3, relays=48, members=3 if case[0] else 1)
        net.ready()
        found.append(outcome(net, *case))
        net.down()
    if found != [(True, False), (True, False), (True, True)]:
        return f"whether the report arrived, and whether keys piled up: {found}"


run(test)
