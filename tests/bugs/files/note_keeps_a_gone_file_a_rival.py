"""A file has been collected, and a note that followed it on its channel has not. Another office then sends a file that
fits once. --control: the note comes after the file has been collected.
"""

import os

from rig.files import read_file_after
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def leave_note(sender, recipient):
    file = sender.cli("send", "--to", recipient.name, "--wait", given=os.urandom(9 * MIB)).out
    for step in ["collect", "note"] if CONTROL else ["note", "collect"]:
        if step == "note":
            sender.await_state(sender.send(recipient, b"hello"), "delivered")
        else:
            need(recipient.collect(file) == 204, "not collected")
            sender.await_state(file, "collected")


run(lambda: read_file_after(leave_note))
