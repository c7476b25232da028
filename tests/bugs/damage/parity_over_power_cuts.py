"""Both offices lose power under load, time after time, and two pages of each database then go bad. No mail may be lost
or doubled. Whenever all is erased, `parity` must hold nothing but the sums of pages that are still on the disk.

--control: no page goes bad.
"""

import io
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from rig.network import Network
from rig.power import Disk
from rig.verdict import CONTROL, run, until, within

PAGE, SLOT, STRIPES, HASHES = 4096, 9 * 4096, 4, 32


def unexplained_bits(data):
    """Works the parity out afresh from the database and its log, and counts what else the file has."""
    database, log, parity = ((data / name).read_bytes() for name in ("store.db", "store.db-wal", "parity"))
    other, used = sorted([parity[:SLOT], parity[SLOT:]], key=any)
    slot = io.BytesIO(used[2:])

    def number():
        byte = slot.read(1)[0]
        return byte if byte < 128 else byte - 128 + 128 * number()

    _turn, _key, salt, frames, count, _witness = number(), number(), slot.read(8), number(), number(), slot.read(4)
    left_out = {number() for _ in range(number())}
    pages = {at + 1: database[at * PAGE : (at + 1) * PAGE] for at in range(count)}
    for frame in range(frames if log[16:24] == salt else 0):
        at = 32 + frame * (24 + PAGE)
        pages[int.from_bytes(log[at : at + 4], "big")] = log[at + 24 : at + 24 + PAGE]
    sums = [[int.from_bytes(slot.read(number()), "little") for _ in range(2)] for _ in range(STRIPES)]
    for at in pages.keys() - left_out:
        page, (rank, stripe) = int.from_bytes(pages[at][:-8], "little"), divmod(at, STRIPES)
        sums[stripe][0] ^= page
        for bit in range(rank.bit_length()):
            sums[stripe][1] ^= (rank >> bit & 1) * page << 8 * bit
    rest = int.from_bytes(slot.read()[HASHES:] + other, "little")
    return sum(it.bit_count() for it in [rest, *itertools.chain(*sums)])


def test():
    (a, b), draw = Network(2, 48).offices, random.Random(1)
    disks, sent, numbers, halt = {}, {}, itertools.count(), threading.Event()
    for office in (a, b):
        office.stop()
        disks[office] = Disk(office.data)
        office.start(**disks[office].env())

    def send():
        while not halt.is_set():
            body = b"note %d" % next(numbers)
            sent[body] = a.try_send(b, body)

    def some_blocks(_name, synced, written):
        versions = [synced.ljust(len(written), b"\0")[: len(written)], written]
        return b"".join(draw.choice(versions)[at : at + PAGE] for at in range(0, len(written), PAGE))

    for _ in range(5):
        a.ready()
        halt.clear()
        goal = len(sent) + draw.randrange(20, 50)
        with ThreadPoolExecutor() as pool:
            senders = [pool.submit(send) for _ in range(3)]
            try:
                until(lambda goal=goal: len(sent) >= goal, 120, "no mail is accepted", 0.002)
            finally:
                halt.set()
            a.kill()
            b.kill()
        for sender in senders:
            sender.result()
        for office, disk in disks.items():
            disk.cut(names=True, content=some_blocks)
            with (office.data / "store.db").open("r+b") as file:
                for page in draw.sample(range(file.seek(0, io.SEEK_END) // PAGE), 0 if CONTROL else 2):
                    file.seek(page * PAGE)
                    file.write(draw.randbytes(PAGE))
            office.launch(**disk.env())
            if not within(lambda it=office: it.is_dead() or it.serves(), 60) or office.is_dead():
                return f"two bad pages after a power cut stop an office: {office.last_words()}"
        a.ready()
        sent.update({body: a.insist(b, body) for body, id in sent.items() if not id})

    taken = b.take(len(sent), 180)
    if sorted(taken) != sorted((id, body) for body, id in sent.items()):
        return f"the {len(taken)} messages that came are not the {len(sent)} that were accepted"
    if not within(lambda: all(a.state(id) == "collected" for id in sent.values()), 180):
        return f"collected mail reads {a.fates(sent.values())}"
    for office in (a, b):
        if not within(lambda it=office: not unexplained_bits(it.data), 30):
            return f"the parity has {unexplained_bits(office.data)} bits that are not from the database"


run(test)
