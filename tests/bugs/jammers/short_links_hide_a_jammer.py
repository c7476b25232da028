# Takes minutes.
"""docs/jammers.md: "While mail flows, a jammer becomes a suspect within five minutes".

Trigger: the senders' links end 20 s after each message, by a restart. In the control they stay.
"""

import time

from rig.jammer import is_missed
from rig.verdict import CONTROL, run


def relink(senders):
    time.sleep(20)
    for sender in () if CONTROL else senders:
        sender.restart()
        sender.ready()
    time.sleep(3)


run(lambda: is_missed(after_sending=relink))
