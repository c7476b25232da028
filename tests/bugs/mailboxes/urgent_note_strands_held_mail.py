"""Promise: once a message reads `held` "its sender may then be switched off", and "mail arrives in the recipient's next
shift" (docs/mailboxes.md).

Trigger: plain use. An office has an uncollected note on each of 70 channels, and another for each is held behind a
report. In a short shift it only collects. The sender then leaves an urgent note. --control: that note is not urgent.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    b.use_mailbox(box, a)

    def await_all(ids, state):
        until(lambda: a.fates(ids) == {(state, None): len(ids)}, 60, f"the notes are not {state}", 0.3)
        return ids

    def notes():
        return a.batch(b, [({"Channel": f"case-{n}"}, b"note") for n in range(70)])

    b.start()
    first = await_all(notes(), "delivered")
    b.stop()
    a.await_state(a.send(b, os.urandom(7 * MIB)), "held")
    second = await_all(notes(), "held")
    b.configure("downlink_kbit_s = 1000")
    b.start()
    b.collect(*first)
    await_all(first, "collected")
    need(not b.inbox(), "the held mail has come already")
    b.stop()
    a.await_state(a.send(b, b"note", "" if CONTROL else "&priority=urgent"), "held")
    await_all(second, "held")
    a.stop()
    b.configure("downlink_kbit_s = 1000000")
    b.start()

    def missing():
        return set(second) - {it["id"] for it in b.inbox()}

    if not within(lambda: not missing(), 30, 0.5):
        return f"{len(missing())} of {len(second)} held notes never came"


run(test)
