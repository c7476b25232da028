"""An office queues all the mail that its disk takes, while 8 of its 48 relays are down, so that keys are large.
Nothing is collected, and nothing else writes to the disk. All that was accepted must arrive (P32).

--control: all relays are up.
"""

from rig.queues import fill_queue_and_deliver
from rig.verdict import CONTROL, run


def test():
    return fill_queue_and_deliver(loses_relays=None if CONTROL else "before")


run(test)
