"""Large files, and how to catch one halfway."""

import os

from .disks import own_disk
from .network import Network
from .office import MIB
from .verdict import need, until, within


class File:
    """It is sent in one request."""

    def __init__(self, sender, recipient, mib, query=""):
        self.sender, self.recipient, self.content = sender, recipient, os.urandom(mib * MIB)
        self.id = sender.send(recipient, self.content, f"&filename=f{query}", timeout=120)

    def fate(self):
        return self.sender.fate(self.id)

    def arrives(self, seconds):
        """Whether its recipient soon has it whole."""
        is_delivered = within(lambda: self.sender.state(self.id) == "delivered", seconds)
        return is_delivered and has_whole(self.recipient, self.id, self.content)


def has_whole(office, id, content):
    return office.call("GET", f"/v1/inbox/{id}", timeout=90) == (200, content)


def slow_down(office):
    """To about 2 MiB of mail a second."""
    office.restart("uplink_kbit_s = 20000")
    office.ready()


def speed_up(office):
    """Also starts one that is stopped."""
    office.restart("uplink_kbit_s = 1000000")
    office.ready()


def await_part(sender, id, mib=4):
    until(lambda: sender.message(id).get("bytes_arrived", 0) >= mib * MIB, 180, "no part of the file arrives")


def stopped_halfway(sender, recipient, mib, arrived_mib):
    """A file whose sender is off."""
    slow_down(sender)
    file = File(sender, recipient, mib)
    await_part(sender, file.id, arrived_mib)
    sender.stop()
    need(all(it["id"] != file.id for it in recipient.inbox()), "all of the file has come")
    return file


def outbox_mib(office):
    return office.json("GET", "/v1/status")["store"]["outbox_bytes"] / MIB


def read_file_after(leave_mail, room_mib=100):
    """A file of 62 MiB goes to a disk where it does not fit twice. Gives the words for what is wrong, or nothing.

    `leave_mail` is called first, with another sender and the recipient.
    """
    net = Network(offices=3, relays=48)
    net.ready()
    a, b, c = net.offices
    own_disk(b, 128 + room_mib)
    leave_mail(c, b)
    file = File(a, b, 62, "&channel=files")
    if not file.arrives(240):
        return f"the reader does not get the file, which reads {file.fate()}"
