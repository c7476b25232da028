"""A founder's whole folder is put back to when it was alone, and it reaches neither a relay nor another member. It must
accept nothing, and exit once the relays are back.

--control: it reaches the relays.
"""

import os
import signal

from rig.group import Group
from rig.verdict import CONTROL, need, run, within


def test():
    net = Group(members=1)
    first, *_ = net.put_founder_back()
    if not CONTROL:
        net.signal_relays(signal.SIGSTOP)
    first.launch()
    need(within(lambda: first.is_dead() or first.serves(), 60), "it hangs")
    if within(lambda: first.try_send("office-2", os.urandom(1000)), 12):
        return "the founder served alone on an old folder"
    net.signal_relays(signal.SIGCONT)
    if not (within(first.is_dead, 90) and "old copy" in first.last_words()):
        return "the founder went on alone after the relays were back"


run(test)
