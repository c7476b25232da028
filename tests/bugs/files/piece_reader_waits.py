"""A file of 62 MiB goes to an office with 100 MiB of room. 40 MiB of letters lie uncollected on another channel.

--control: no letters.
"""

import os

from rig.files import read_file_after
from rig.office import MIB
from rig.verdict import CONTROL, run


def leave_letters(sender, recipient):
    for _ in range(0 if CONTROL else 10):
        sender.await_state(sender.send(recipient, os.urandom(4 * MIB), "&channel=letters"), "delivered")


run(lambda: read_file_after(leave_letters, 100 if CONTROL else 140))
