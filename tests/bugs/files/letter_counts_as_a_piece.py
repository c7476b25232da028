"""A letter of exactly 4 MiB lies uncollected over a restart. Another office then sends a file that fits once.

--control: there is no restart.
"""

import os

from rig.files import read_file_after
from rig.office import MIB
from rig.verdict import CONTROL, run


def leave_letter(sender, recipient):
    sender.await_state(sender.send(recipient, os.urandom(4 * MIB)), "delivered")
    if not CONTROL:
        recipient.restart()
        recipient.ready()


run(lambda: read_file_after(leave_letter))
