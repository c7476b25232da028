# Expected to fail: a reader of pieces got 0 of 16
"""A letter of exactly 4 MiB lies uncollected over a restart. Another office then sends a file to a reader of pieces.

--control: there is no restart.
"""

import os

from rig.office import MIB
from rig.piece_reader import read_pieces_after
from rig.verdict import CONTROL, run


def leave_letter(sender, recipient):
    sender.await_state(sender.send(recipient, os.urandom(4 * MIB)), "delivered")
    if not CONTROL:
        recipient.restart()
        recipient.ready()


run(lambda: read_pieces_after(leave_letter))
