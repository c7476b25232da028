# Expected to fail: the founder served alone
"""A founder's whole folder is put back to when it was alone, and it reaches neither a relay nor another member. It
serves alone, and the history forks. It must exit once the others call.

--control: it reaches the relays.
"""

import os
import signal

from rig.group import Group
from rig.verdict import CONTROL, need, run, within


def test():
    net = Group(members=1)
    first, *others = net.put_founder_back()
    if not CONTROL:
        net.signal_relays(signal.SIGSTOP)
    first.launch()
    within(lambda: first.is_dead() or first.serves(), 60)
    if within(lambda: first.try_send("office-2", os.urandom(1000)), 12):
        listed = len(first.get("/v1/messages")["messages"])
        for member in others:
            member.launch()
        need(within(first.is_dead, 60), "the founder went on alone after the others were back")
        first.launch()
        need(within(first.is_dead, 60) and "old copy" in first.last_words(), "it ran alone again")
        return f"the founder served alone on an old folder, and listed {listed} of 2 accepted messages"


run(test)
