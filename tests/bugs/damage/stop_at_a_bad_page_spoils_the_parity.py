"""docs/store.md, "Damage": "a start mends any two bad pages of `store.db` ... That loses nothing".

Trigger: one page of a running office's outbox goes bad. It has mail for an office that collects, and mail for one that
is off. The receipts lead to that page, and the office stops. The next start must mend the page, and all mail must
arrive.
--control: the office is stopped first, and the page goes bad then.
"""

from rig.disks import PAGE, zero_database
from rig.keeping import describe_parity, leaves, starts
from rig.network import Network
from rig.verdict import CONTROL, run, say, within

COUNT = 4000


def one_bad_page(a, b, c):
    c.stop()
    parts = [({"To": (b, c)[n % 2].name, "Channel": f"c{n // 200}"}, b"note %d" % n) for n in range(COUNT)]
    ids = a.batch(b, parts)
    collected, waiting = ids[::2], ids[1::2]
    for id in collected[99::100]:
        a.await_state(id, "delivered")
    waiting += [a.send(c, b"later %d" % n) for n in range(20)]
    a.restart()
    a.ready()
    if CONTROL:
        a.stop()
    pages = leaves(a, "sent")
    zero_database(a, pages[len(pages) // 2], PAGE)
    if CONTROL:
        a.start()
    b.collect(*collected)
    within(lambda: a.is_dead() or a.state(collected[COUNT // 4]) == a.state(collected[-1]) == "collected", 20, 0.5)
    within(a.is_dead, 2)
    say("the office has stopped:", a.is_dead())
    a.stop()
    say(describe_parity(a))
    if not starts(a):
        plain, losing = a.cli("repair", show=True), a.cli("repair", "--lose-mail", show=True)
        if plain.returncode:
            return f"after one bad page the office does not start, and `repair` refuses. With --lose-mail: {losing.out}"
        return "after one bad page the office does not start"
    c.start()
    got = []
    if not within(lambda: got.extend(c.drain()) or len(got) >= len(waiting), 90, 0.2) or set(got) != set(waiting):
        return f"{len(got)} of {len(waiting)} arrive: {a.fates(set(waiting) - set(got))}"
    a.await_state(waiting[-1], "collected")


def test():
    a, b, c = Network(3, 48).offices
    b.greet(a)
    # The stop has to come just after another write of the office's own.
    for _ in range(4):
        if wrong := one_bad_page(a, b, c):
            return wrong


run(test)
