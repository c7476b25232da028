"""A thief copies the memory of both offices after some mail has been collected. It must hold none of that mail.

--control: the search is for words that were never sent.
"""

import os

from rig.network import Network
from rig.verdict import CONTROL, need, run, within


def count_in_memory(office, words):
    found = 0
    with open(f"/proc/{office.pid}/maps") as maps, open(f"/proc/{office.pid}/mem", "rb", 0) as memory:
        for place, rights, *_ in map(str.split, maps.readlines()):
            start, end = (int(it, 16) for it in place.split("-"))
            if rights == "rw-p":
                try:
                    found += os.pread(memory.fileno(), end - start, start).count(words)
                except OSError:
                    pass  # It has been unmapped since.
    return found


def test():
    net = Network(2, 48)
    net.ready()
    field, hq = net.offices
    words = os.urandom(8).hex().encode()
    for size in (3_000, 100_000, 300_000):
        id = field.send(hq, words * (size // len(words)))
        field.await_state(id, "delivered")
        hq.drain()
        field.await_state(id, "collected")
    need(all(count_in_memory(it, it.name.encode()) for it in net.offices), "an office's memory cannot be read")
    sought = os.urandom(8).hex().encode() if CONTROL else words
    if not within(lambda: not any(count_in_memory(office, sought) for office in net.offices), 5):
        left = [count_in_memory(office, sought) * len(words) for office in net.offices]
        return f"collected mail is still in memory: {left[0]} bytes at its sender, and {left[1]} at its recipient"


run(test)
