"""A founder's whole folder is put back to when it was alone, while the other members are down and every relay has
forgotten its starts. It must accept nothing. If its mark is deleted, it must go on alone, also after a restart.

--control: the relays remember.
"""

import os

from rig.group import Group
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Group(members=1)
    first, *_ = net.put_founder_back(tells_relays=True)
    for relay in [] if CONTROL else net.relays:
        relay.stop()
        (relay.dir / "starts").unlink(missing_ok=True)
    for relay in [] if CONTROL else net.relays:
        relay.launch()
    first.launch()
    need(within(lambda: first.is_dead() or first.try_send("office-2", os.urandom(1000)), 60), "it hangs")
    if not first.is_dead():
        return "the founder served alone on an old folder"
    need("put back from an old copy" in first.last_words(), first.last_words())
    (first.data / "outdated").unlink()
    for _ in range(2):
        first.launch()
        if not within(lambda: first.try_send("office-2", os.urandom(1000)), 60):
            return f"it does not go on alone once its mark is deleted: {first.last_words()}"
        until(first.can_send, 60, "it cannot send")
        first.stop()


run(test)
