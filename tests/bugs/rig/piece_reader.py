"""A reader that collects a file's pieces as they come, at a disk where that file does not fit twice."""

import os

from .disks import own_disk
from .network import Network
from .office import MIB
from .verdict import need, within


def read_pieces_after(leave_one_message):
    """That is called with another sender and the recipient. Gives the words for what is wrong, or nothing."""
    net = Network(offices=3, relays=48)
    net.ready()
    a, b, c = net.offices
    own_disk(b, 128 + 100)
    leave_one_message(c, b)
    need(len(b.inbox()) == 1, "more than one message is there")
    sent = a.cli("send", "--to", b.name, "--channel", "files", given=os.urandom(62 * MIB))
    need(sent.returncode == 0, "not accepted")
    got = []

    def collect():
        got.extend(ids := [it["id"] for it in b.inbox("?channel=files")])
        need(not ids or b.collect(*ids) == 204, "not collected")
        return len(got) == 16

    if not within(lambda: collect() or got, 60, 0.3) or not within(collect, 240, 0.3):
        return f"a reader of pieces got {len(got)} of 16: {a.fate(sent.out)}"
