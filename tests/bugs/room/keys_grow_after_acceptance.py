"""As keys_outgrow_their_room.py, but the relays are lost after the mail has been accepted.

--control: none is lost.
"""

from rig.queues import fill_queue_and_deliver
from rig.verdict import CONTROL, run


def test():
    return fill_queue_and_deliver(loses_relays=None if CONTROL else "after")


run(test)
