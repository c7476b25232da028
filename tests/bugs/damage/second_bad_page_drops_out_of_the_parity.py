"""docs/store.md, "Damage": "a start mends any two bad pages of `store.db`, or eight in a row ... That loses nothing".

Trigger: two pages go bad under a running office: that of its totals, and one of its outbox. It accepts 30 more notes,
and is restarted. It must start, and all mail must arrive. --control: it is stopped first, and the same pages go bad
then.
"""

import time

from rig.disks import PAGE, zero_database
from rig.keeping import describe_parity, leaves, starts
from rig.network import Network
from rig.verdict import CONTROL, run, say, within

TOTALS_AT = 2 * PAGE


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    b.stop()
    ids = a.batch(b, [({}, b"note %d" % n) for n in range(4000)])
    # A send with a short deadline is answered once all earlier mail is dated, so those rows then lie still.
    ids.append(a.send(b, b"dated", "&deadline_s=86400"))
    time.sleep(3)
    ids += [a.send(b, b"earlier %d" % n) for n in range(100)]
    # Not just after a checkpoint, when readers too would meet the bad page of the totals.
    while True:
        ids.append(a.send(b, b"one more"))
        before = (a.data / "store.db").stat().st_mtime_ns
        ids.append(a.send(b, b"and another"))
        time.sleep(0.3)
        if (a.data / "store.db").stat().st_mtime_ns == before:
            break
    if CONTROL:
        a.stop()
    pages = leaves(a, "sent")
    for at in (TOTALS_AT, pages[len(pages) // 10]):
        zero_database(a, at, PAGE)
    if not CONTROL:
        ids += filter(None, (a.try_send(b, b"later %d" % n) for n in range(100)))
        a.stop()
    say(describe_parity(a))
    if not starts(a):
        plain, losing = a.cli("repair", show=True), a.cli("repair", "--lose-mail", show=True)
        if plain.returncode:
            return (
                f"after two bad pages the office does not start, and `repair` refuses. With --lose-mail: {losing.out}"
            )
        return "after two bad pages the office does not start"
    b.start()
    got = []
    if not within(lambda: got.extend(b.drain()) or len(got) >= len(ids), 90, 0.2) or got != ids:
        return f"{len(got)} of {len(ids)} arrive: {a.fates(set(ids) - set(got))}"


run(test)
