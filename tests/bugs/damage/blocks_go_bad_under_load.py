"""Blocks of two plain offices' databases and logs go bad, one at a time, while mail flows between them. All mail must
arrive once and in order, with no restart. --control: no block goes bad.
"""

import contextlib
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.bad_blocks import blocks
from rig.disks import PAGE
from rig.network import Network
from rig.verdict import CONTROL, need, run, say, until


def is_paused(office):
    with contextlib.suppress(OSError):  # A thread has just ended.
        return all("State:\tT" in it.read_text() for it in Path(f"/proc/{office.pid}/task").glob("*/status"))


def swap(office, name, at, content, only_if=None):
    """Gives what the block had. The office is paused, so that none of its own writes is undone."""
    office.signal(signal.SIGSTOP)
    until(lambda: is_paused(office), 30, "no pause", 0.001)
    with open(office.data / name, "r+b") as file:
        found = os.pread(file.fileno(), PAGE, at)
        if len(found) == PAGE and only_if in (None, found) and not CONTROL:
            os.pwrite(file.fileno(), content, at)
    office.signal(signal.SIGCONT)
    return found


def spoil(offices):
    rng = random.Random(1)
    for _ in range(150):
        office, noise = rng.choice(offices), rng.randbytes(PAGE)
        block = rng.choice(blocks(office, [rng.choice(["store.db", "store.db-wal", "redo"])])[:30])
        sound = swap(office, *block, noise)
        time.sleep(0.1)
        # Bad blocks that nothing has met must not gather.
        swap(office, *block, sound, only_if=noise)


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    sent, got, pool = [], [], ThreadPoolExecutor()
    spoiling = pool.submit(spoil, [a, b])

    def read():
        while not spoiling.done():
            got.extend(b.take(1, 1))

    reading = pool.submit(read)
    while not spoiling.done():
        body = os.urandom(100)
        sent.append((a.insist(b, body), body))
        time.sleep(0.005)
    spoiling.result(), reading.result()
    got += b.take(len(sent) - len(got), 120)
    say(len(sent), "messages, and mendings:", mended := [office.said("has been mended") for office in (a, b)])
    if got != sent:
        return f"{len(got)} of {len(sent)} arrive"
    need(CONTROL or all(mended), "an office has met no damage")


run(test)
