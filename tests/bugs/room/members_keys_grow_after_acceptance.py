"""As keys_grow_after_acceptance.py, for an office of three members.

--control: no relay is lost.
"""

from rig.queues import fill_queue_and_deliver
from rig.verdict import CONTROL, run


def test():
    return fill_queue_and_deliver(loses_relays=None if CONTROL else "after", has_members=True)


run(test)
