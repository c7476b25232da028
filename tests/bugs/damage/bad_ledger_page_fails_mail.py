"""docs/store.md, "Damage": a bad page of `store.db` is mended from `parity`, and "that loses nothing".

Trigger: a recipient goes off with mail under way, so its sender has mail with keys that has yet to arrive. One page of
the sender's table `ledgers` goes bad while it runs, and the recipient returns. At the latest after a restart of the
sender, which mends the page, all mail must arrive. --control: the sender is stopped first, and the page goes bad then.
"""

import os
import signal
import time

from rig.disks import PAGE, zero_database
from rig.keeping import leaves, starts
from rig.network import Network
from rig.verdict import CONTROL, need, run, until, within


def test():
    a, b, c = Network(3, 48).offices
    b.greet(a)
    c.greet(a)
    b.signal(signal.SIGSTOP)
    # In one commit, since nothing more is keyed once the recipient is found silent.
    ids = a.batch(b, [({"Channel": f"c{n}"}, os.urandom(100)) for n in range(3)])
    until(lambda: all(a.message(id)["exposure"] for id in ids), 30, "not all is keyed")
    time.sleep(1)
    b.kill()
    # Other mail moves on meanwhile, so that this page is neither in the log nor the last of its table.
    for _n in range(300):
        a.await_state(a.send(c, os.urandom(100)), "delivered")
    a.restart()
    a.ready()
    if CONTROL:
        a.stop()
    zero_database(a, leaves(a, "ledgers")[0], PAGE)
    if CONTROL:
        a.start()
    b.start()
    within(lambda: len(b.inbox()) == len(ids) or a.is_dead() or (a.data / "suspect").exists(), 30, 0.5)
    time.sleep(3)
    a.stop()
    if not starts(a):
        return "after one bad page the sender does not start"
    need(a.said("has been mended"), "the page is not mended")
    within(lambda: all(a.state(id) in ("delivered", "failed") for id in ids), 60, 0.5)
    if len(b.inbox()) != len(ids):
        return f"the page is mended, but only {len(b.inbox())} of {len(ids)} messages arrive: {a.fates(ids)}"


run(test)
