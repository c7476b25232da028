"""docs/store.md, "Damage": any one bad block of `store.db-wal` is mended, and so are any two bad pages of `store.db`.
"That loses nothing."

Trigger: one block of the log goes bad under a running office, which mends it. It runs on, and is restarted twice. Later
one page of its `store.db` goes bad while it is stopped. It must start, and all mail must arrive.
--control: the log has no bad block.
"""

import os
import time

from rig.disks import PAGE, logged_pages, zero_database
from rig.keeping import leaves, query, starts
from rig.network import Network
from rig.verdict import CONTROL, need, run, say, within


def spoil_log(a, b, ids):
    """Sends under a key, and zeroes the block in which the log's copy of the page of keys begins."""
    ((page,),) = query(a, "SELECT rootpage FROM sqlite_master WHERE name = 'keys'")
    for _ in range(10):
        before = (a.data / "store.db").stat().st_mtime_ns
        ids.append(a.insist(b, os.urandom(10)))
        time.sleep(0.3)
        if (a.data / "store.db").stat().st_mtime_ns == before:
            with open(a.data / "store.db-wal", "r+b") as log:
                return os.pwrite(log.fileno(), bytes(PAGE), (logged_pages(a)[page] - 24) // PAGE * PAGE)
    need(False, "a checkpoint follows every send")


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    b.stop()
    ids = a.batch(b, [({}, b"note %d" % n) for n in range(500)])
    ids += [a.send(b, b"earlier %d" % n) for n in range(100)]
    if not CONTROL:
        spoil_log(a, b, ids)
    ids += [a.send(b, b"later %d" % n) for n in range(100)]
    need(CONTROL or a.said("log has been mended"), "the log is not mended")
    for turn in range(2):
        a.restart()
        a.ready()
        ids += [a.send(b, b"after restart %d %d" % (turn, n)) for n in range(100)]
    say("doctor exits", a.cli("doctor").returncode)

    a.stop()
    pages = leaves(a, "sent")
    zero_database(a, pages[len(pages) // 2], PAGE)
    if not starts(a):
        plain, losing = a.cli("repair", show=True), a.cli("repair", "--lose-mail", show=True)
        if plain.returncode:
            return f"after one bad page the office does not start, and `repair` refuses. With --lose-mail: {losing.out}"
        return "after one bad page the office does not start"
    b.start()
    got = []
    if not within(lambda: got.extend(b.drain()) or len(got) >= len(ids), 90, 0.2) or got != ids:
        return f"{len(got)} of {len(ids)} arrive: {a.fates(set(ids) - set(got))}"


run(test)
